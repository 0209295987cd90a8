"""Random scenarios again, on disks that lose or tear what has not been synced, and with a volume that is written all over.

That volume gives a node so many index pages, and so large a dirty map, that they are saved in files of their own.
"""

from dataclasses import replace
from fnmatch import fnmatch

from recorder.sectors import KIB, MIB

from . import SCENARIOS

PATTERNS = """mix_one_copy mix_two_copies mix_three_shards_standby mix_promotions_one_copy mix_promotions_two_copies
    mix_forgetting_one_copy life_promotions_one_copy life_guests_one_copy""".split()
BLOCK, GIB = 4 * KIB, 1024 * MIB


async def add_wide_volume(s):
    volume = await s.create_volume("wide", "g", size=1024 * GIB)
    starts = [GIB * number for number in range(1, 1024)] + s.rng.sample(range(64 * MIB, 256 * MIB, 2 * BLOCK), 2500)
    volume.places = [(start, BLOCK) for start in starts]
    s.load.add(s.load.wide, volume)


def register(plain):
    async def steps(s):
        s.lab.make_volatile(s.rng)
        await add_wide_volume(s)
        await plain.steps(s)

    steps.__doc__ = f"As {plain.name}, but a loss of power undoes unsynced writes, and may come in the middle of one."
    SCENARIOS[f"{plain.name}_volatile"] = replace(plain, name=f"{plain.name}_volatile", steps=steps, shim=True)


for scenario in list(SCENARIOS.values()):
    if any(fnmatch(scenario.name, pattern) for pattern in PATTERNS):
        register(scenario)
