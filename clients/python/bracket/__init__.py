"""Client for Bracket: bounded answers, on time, over sensors that are costly to contact."""

from .client import Client
from .replies import (
    Answer,
    BlockedStation,
    Explanation,
    Group,
    Interval,
    Listed,
    Reachable,
    Refusal,
    RefusedGroup,
    RequestError,
)

__all__ = [
    "Answer",
    "BlockedStation",
    "Client",
    "Explanation",
    "Group",
    "Interval",
    "Listed",
    "Reachable",
    "Refusal",
    "RefusedGroup",
    "RequestError",
]
