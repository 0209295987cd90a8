"""Random scenarios again, with hosts that are silent most of the time. Shards then rest, and no new write reveals or hides a fault."""

from dataclasses import replace
from fnmatch import fnmatch

from . import SCENARIOS

PATTERNS = "mishap_bad_disk* mishap_site_lost* mishap_node_check* mix_*_one_copy mix_*_two_copies life_*_two_copies_standby".split()


def register(busy):
    async def steps(s):
        s.load.is_intermittent = True
        await busy.steps(s)

    steps.__doc__ = f"As {busy.name}, with hosts that are silent most of the time."
    SCENARIOS[f"{busy.name}_quiet"] = replace(busy, name=f"{busy.name}_quiet", steps=steps)


for scenario in list(SCENARIOS.values()):
    if any(fnmatch(scenario.name, pattern) for pattern in PATTERNS):
        register(scenario)
