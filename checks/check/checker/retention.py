"""The checks of volumes that are renamed, deleted, cloned and rolled back, and of what schedules and locks keep."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from types import SimpleNamespace

from names import Names
from recorder.sectors import ZEROS

from .record import Record

Objections = Iterator[tuple[float, str]]
Sectors = dict[int, set[int]]  # The writes that each written sector may hold. Images that must agree share the set.


class Lineage:
    """One group. In each round guests connect, then steps are taken, and only volumes whose guests have been ended are read."""

    def __init__(self) -> None:
        self._names = Names()
        self._images: dict[tuple[str, str | None], Sectors] = defaultdict(dict)

    def write(self, write: SimpleNamespace) -> None:
        image = self._images[write.volume, None]
        for sector in range(write.start, write.start + write.count):
            image[sector] = {write.id} | (set() if write.result == "ok" else image.get(sector, {ZEROS}))

    def step(self, step: SimpleNamespace) -> Objections:
        """One that has failed counts if the listing that followed it shows it."""
        after = self._names.after(vars(step))
        if not step.ok and step.listing != after.listing():
            return
        if self._names.forbids(vars(step)):
            yield step.t1, f"`{step.command}` was carried out in spite of a lock or a clone"
        if step.op == "clone":
            self._images[step.key, None] = dict(self._images[step.source, step.snapshot])
        for key in after.snapshots[step.name] if step.op in ("snapshot", "rollback") else []:
            self._images[key, step.name] = dict(self._images[key, None])
        for key in after.snapshots[step.snapshot] if step.op == "rollback" else []:
            self._images[key, None] = dict(self._images[key, step.snapshot])
        self._names = after

    def listing(self, entry: SimpleNamespace) -> Objections:
        if entry.listing != self._names.listing():
            yield entry.t1, f"group {entry.group} lists {entry.listing}, and not {self._names.listing()}"

    def read(self, read: SimpleNamespace) -> Objections:
        place, behind = f"{read.export} at site {read.site}", self._names.exports().get(read.export)
        if read.result != "ok":
            if read.is_owed and behind:
                yield read.t1, f"{place} cannot be read: {read.result}"
            return
        if not behind:
            yield read.t1, f"{place} is served, although nothing has that name any more"
            return
        values = (value for count, value in read.saw for _ in range(count))
        for sector, value in enumerate(values, read.start):
            allowed = self._images[behind].get(sector, {ZEROS})
            if value not in allowed:
                yield read.t1, f"sector {sector} of {place} holds write {value}, and not one of {sorted(allowed)}"
                return
            allowed &= {value}


def lineage(record: Record) -> Objections:
    groups: dict[str, Lineage] = defaultdict(Lineage)
    events = [(it, Lineage.step) for it in record["step"]] + [(it, Lineage.listing) for it in record["listing"]]
    events += [(it, Lineage.read) for it in record["named-read"]] + [(it, None) for it in record["named-write"]]
    events.sort(key=lambda event: (event[0].group, event[0].round, event[0].t0))
    for (group, _), of_round in itertools.groupby(events, lambda event: (event[0].group, event[0].round)):
        of_round = list(of_round)
        fences = [it for it, judge in of_round if judge is Lineage.step and it.ok and it.op in ("rollback", "rename", "delete")]
        for write in (it for it, judge in of_round if not judge):
            fence = next((it for it in fences if it.t1 < write.t0 and vars(it).get("key") in (None, write.volume)), None)
            if not fence:
                groups[group].write(write)
            elif write.result == "ok":
                yield write.t1, f"a guest of {write.export} from before `{fence.command}` wrote after it"
        for entry, judge in of_round:
            yield from judge(groups[group], entry) if judge else []


def retention(record: Record) -> Objections:
    """Of a group whose snapshots only a schedule deletes."""
    for earlier, later in itertools.pairwise(record["snapshot-list"]):
        for name, was in earlier.snapshots.items():
            now, lock = later.snapshots.get(name), was["locked_until"]
            newer = [it for it in later.snapshots.values() if it["schedule"] == was["schedule"] and it["created"] > was["created"]]
            if lock and record.seconds(lock) > later.t and (not now or (now["locked_until"] or "") < lock):
                yield later.t, f"{name} was locked until {lock}, and is now {now or 'gone'}"
            elif not now and (not was["schedule"] or len(newer) < later.keep):
                yield later.t, f"{name} is gone, although its schedule has only {len(newer)} newer ones"
