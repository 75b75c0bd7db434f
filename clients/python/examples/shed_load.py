"""Shed blocks of load until a feeder is proved to be under its limit: shed_load.py FEEDER LIMIT_KW

The exit status is 0 only with that proof.
"""

import json
import math
import sys

from bracket import Client, Refusal

if len(sys.argv) != 3:
    sys.exit(__doc__)
feeder, limit = sys.argv[1], float(sys.argv[2])
overloaded = f"sum(load{{feeder={json.dumps(feeder, ensure_ascii=False)}}}) > {limit}"
blocks = ["water heaters", "car chargers", "street lights"]
since = None
with Client(name="shed_load") as grid:
    while True:
        reply = grid.query(overloaded, deadline_ms=3000, sampled_after=since, hurry=True)
        if isinstance(reply, Refusal):
            sys.exit(f"cannot tell ({reply.reason}), so call the operator: {reply.bound}")
        if reply.unit != "kW":
            sys.exit(f"the limit is in kW, but the meters read in {reply.unit!r}, so call the operator")
        # Bounds are rounded outward, so that what is printed is still true.
        if not reply.verdict:
            print(f"feeder {feeder} is safe: at most {math.ceil(reply.high)} {reply.unit}")
            break
        load = f"at least {math.floor(reply.low)} {reply.unit}"
        if not blocks:
            sys.exit(f"{load} with nothing left to shed, so call the operator")
        print(f"{load}: shedding {blocks.pop(0)}")  # open the breakers here
        since = "now"  # samples from before the switching would shed too much
