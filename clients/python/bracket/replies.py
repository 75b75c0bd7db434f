"""What a query returns.

A refusal has no `low`, `high` or `verdict`, so code that forgets about refusals fails loudly.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any, ClassVar, Literal, NamedTuple, NoReturn, TypeVar

Reason = Literal["unreachable", "too_slow", "no_quorum", "overloaded", "no_server"]


class RequestError(Exception):
    """A mistake in the query or the token. No server would accept it."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    def __reduce__(self) -> tuple[Any, ...]:
        """A pool of processes hangs on an error that it cannot unpickle."""
        return type(self), (self.code, str(self)), self.__dict__


class Interval(NamedTuple):
    """Holds the true value."""

    low: float
    high: float


@dataclass(frozen=True)
class Listed:
    """One sensor's value. `labels` has those that `show` named, and `group` is set in a list of several."""

    id: str
    low: float
    high: float
    group: str = ""
    labels: Mapping[str, str] = field(default_factory=dict, hash=False)


@dataclass(frozen=True)
class Reachable:
    """The aggregate over the sensors that did not block. It says nothing of the whole.

    `verdict` is None unless the query is a decision that these sensors alone would settle.
    """

    sensors: int
    low: float
    high: float
    verdict: bool | None = None
    listed: list[Listed] = field(default_factory=list, hash=False)


@dataclass(frozen=True)
class Group:
    """An answered group of a `by (label)` query."""

    low: float
    high: float
    sensors: int
    verdict: bool | None
    listed: list[Listed] = field(default_factory=list, hash=False)
    unreachable: int = 0


@dataclass(frozen=True)
class RefusedGroup:
    """A group that could not be made as tight as was asked."""

    bound: Interval
    sensors: int
    reachable: Reachable | None = None
    listed: list[Listed] = field(default_factory=list, hash=False)
    unreachable: int = 0


@dataclass(frozen=True)
class BlockedStation:
    """The blockers at one station."""

    station: str
    sensors: list[str]
    silent_ms: int
    waits_for: str = ""


@dataclass(frozen=True)
class Explanation:
    """One sensor's part in a reply."""

    sensor: str
    station: str
    low: float
    high: float
    incarnation: int
    seq: int
    probed: bool
    why: str


@dataclass(frozen=True, kw_only=True)
class _Reply:
    query: str = ""  # in the replies of a watch
    unit: str = ""
    sensors: int = 0
    unreachable: int = 0
    probed: int = 0
    version: int = 0
    inventory_version: int = 0
    cost: float = 0
    id: str = "now"  # if no server named the reply, so that `sampled_after` still asks for later samples
    instant_ms: int | None = None
    instant_age_ms: int | None = None  # for a query with `max_age_ms`
    sample_age_ms: int = 0
    certain: list[str] = field(default_factory=list)
    possible: list[str] = field(default_factory=list)
    listed: list[Listed] = field(default_factory=list)
    skipped: list[str] = field(default_factory=list)
    out_of_range: list[str] = field(default_factory=list)
    explain: list[Explanation] = field(default_factory=list)

    def __bool__(self) -> NoReturn:
        raise TypeError("a reply is neither true nor false: test isinstance(reply, Answer), then its verdict")


@dataclass(frozen=True, kw_only=True)
class Answer(_Reply):
    """An interval as tight as was asked. `verdict` is None unless the query is a decision.

    A decision by groups has a verdict in each group, and reading its own raises TypeError.
    """

    low: float
    high: float
    verdict: bool | None = None
    groups: Mapping[str, Group] = field(default_factory=dict)


def _no_single_verdict(_: Answer) -> NoReturn:
    raise TypeError("a decision by groups has no single verdict: read that of each of its groups")


@dataclass(frozen=True, kw_only=True)
class GroupVerdicts(Answer):
    """The answer to a decision by groups. `None` would read as no, and "any group" is wrong for `<`."""

    verdict: ClassVar[Any] = property(_no_single_verdict)  # type: ignore[misc]


@dataclass(frozen=True, kw_only=True)
class Refusal(_Reply):
    """No answer. `bound` still holds the true value; for `no_server` it is infinite and `cause` says why."""

    reason: Reason
    bound: Interval = field(default=Interval(-math.inf, math.inf))
    blockers: list[str] = field(default_factory=list)
    blocked_stations: list[BlockedStation] = field(default_factory=list)
    reachable: Reachable | None = None
    groups: Mapping[str, Group | RefusedGroup] = field(default_factory=dict)
    cause: str = ""


def parse_reply(data: dict[str, Any]) -> Answer | Refusal:
    """Raises KeyError or TypeError for JSON that is not a reply."""
    data["explain"] = [_explanation(item) for item in data.get("explain", [])]
    data["listed"] = _listed(data)
    data["groups"] = {group["value"]: _parse_group(group) for group in data.get("groups", [])}
    if data["status"] == "answer":
        if any(getattr(group, "verdict", None) is not None for group in data["groups"].values()):
            return _build(GroupVerdicts, data)
        return _build(Answer, data | {"verdict": _verdict(data)})
    data["blocked_stations"] = _build_all(BlockedStation, data.get("blocked_stations", []))
    data["reachable"] = _reachable(data)
    return _build(Refusal, data | {"bound": Interval(data["low"], data["high"])})


def _explanation(data: dict[str, Any]) -> Explanation:
    """Skips the constructor, which for a large question takes longer than a server allows for."""
    made = object.__new__(Explanation)
    object.__setattr__(made, "__dict__", data)
    return made


def _parse_group(data: dict[str, Any]) -> Group | RefusedGroup:
    rest = _listed(data), data.get("unreachable", 0)
    if data["status"] == "answer":
        return Group(data["low"], data["high"], data["sensors"], _verdict(data), *rest)
    return RefusedGroup(Interval(data["low"], data["high"]), data["sensors"], _reachable(data), *rest)


def _listed(data: dict[str, Any]) -> list[Listed]:
    return [
        Listed(item["id"], item["low"], item["high"], item.get("group", ""), item.get("labels", {}))
        for item in data.get("listed", [])
    ]


def _reachable(data: dict[str, Any]) -> Reachable | None:
    if (part := data.get("reachable")) is None:
        return None
    verdict = None if part.get("verdict") == "unknown" else _verdict(part)
    return Reachable(part["sensors"], part["low"], part["high"], verdict, _listed(part))


def _verdict(data: dict[str, Any]) -> bool | None:
    return {"yes": True, "no": False, None: None}[data.get("verdict")]


_T = TypeVar("_T", Answer, GroupVerdicts, Refusal, BlockedStation)


def _build_all(kind: type[_T], items: list[dict[str, Any]]) -> list[_T]:
    """Leaves out keys that a newer server has added."""
    names = [f.name for f in fields(kind)]
    return [kind(**{name: item[name] for name in names if name in item}) for item in items]


def _build(kind: type[_T], data: dict[str, Any]) -> _T:
    return _build_all(kind, [data])[0]
