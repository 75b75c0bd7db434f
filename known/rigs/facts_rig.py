"""One server with credentials, its station and a real Mosquitto, for sources that must prove or state a fact.

Ports: as in cluster_rig, with the broker at BASE+3.
"""

from cluster_rig import Cluster, write
from reports_rig import *


def rows(sources: dict[str, tuple[str, str]]) -> str:
    """Each sensor has a source, and the facts that are stated of it."""
    return "id,quantity,min,max,source,assume\n" + "".join(f"{n},load,0,1000,{s},{facts}\n" for n, (s, facts) in sources.items())


class SecureSite(Cluster):
    def __init__(self, sources: dict[str, tuple[str, str]]) -> None:
        super().__init__("site", (1,), secure=True, inventory=write("sensors.csv", rows(sources)))
        self.sources = sources
        self.up()
        self.station()

    def look(self, sensor: str, **more: str) -> dict:
        return self.ask(1, f'max(load{{id="{sensor}"}})', accuracy=0, **more)

    def shows(self, sensor: str, value: float) -> bool:
        return bool(until(lambda: answered(r := self.look(sensor)) and holds(r, value), 15))

    def refuses(self, source: str, *advice: str) -> bool:
        """Says whether a row with this source and no fact is refused, with all that advice."""
        status, said = self.call(1, "PUT", "/v1/inventory", rows(self.sources | {"bare": (source, "")}))
        return status == 400 and all(text in said for text in ("bare", *advice)) and "bare" not in self.sensors(1)
