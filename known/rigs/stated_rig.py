"""One server with credentials and its station, for polled sources that must prove or state a fact.

Ports: as in cluster_rig, with the devices at BASE+3 and BASE+4.
"""

import cluster_rig
from polled_rig import *


class SecureSite(cluster_rig.Cluster):
    """Each sensor is a quantity of its own, with a source and the facts that are stated of it."""

    def __init__(self, period_ms: int, **sources: tuple[str, str]) -> None:
        self.period_ms, self.sources = period_ms, sources
        super().__init__("site", (1,), secure=True, inventory=save(self.rows()))
        self.up()
        self.station()

    def rows(self, **more: tuple[str, str]) -> str:
        rows = (f"{n},{n},0,900,{self.period_ms},{source},{facts}\n" for n, (source, facts) in (self.sources | more).items())
        return "id,quantity,min,max,period_ms,source,assume\n" + "".join(rows)

    def look(self, sensor: str, deadline_ms: int = 2000, **more: str) -> dict:
        query = dict(query=f"sum({sensor})", accuracy=0, deadline_ms=deadline_ms, **more)
        return json.loads(self.call(1, "POST", "/v1/query", query)[1])

    def shows(self, sensor: str, value: float, seconds: float = 20) -> bool:
        return wait_for(lambda: answered(r := self.look(sensor)) and holds(r, value), seconds)

    def must_refuse(self, source: str, facts: str, *advice: str) -> None:
        """Fails the case unless one more row with that source is refused by its name, with all that advice."""
        status, said = self.call(1, "PUT", "/v1/inventory", self.rows(bare=(source, facts)))
        if status != 400 or not all(text in said for text in ("bare", *advice)) or "bare" in self.sensors(1):
            finish(False, f"a source that proves too little got {status}: {said.strip()}")
