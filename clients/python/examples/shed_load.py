"""Shed blocks of load until a feeder is proved to be under its limit: shed_load.py FEEDER LIMIT_KW"""

import sys

from bracket import Client, Refusal

feeder, limit = int(sys.argv[1]), float(sys.argv[2])
overloaded = f'sum(load{{feeder="{feeder}"}}) > {limit}'
since = None
with Client() as grid:
    for block in ("water heaters", "car chargers", "street lights"):
        reply = grid.query(overloaded, deadline_ms=3000, sampled_after=since)
        if isinstance(reply, Refusal):
            sys.exit(f"cannot tell ({reply.reason}), so call the operator: {reply.bound}")
        if not reply.verdict:
            print(f"feeder {feeder} is safe: at most {reply.high:.0f} {reply.unit}")
            break
        print(f"at least {reply.low:.0f} {reply.unit}: shedding {block}")  # open the breakers here
        since = "now"  # samples from before the switching would shed too much
