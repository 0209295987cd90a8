"""The check of snapshots. Each must be one instant of its group, from while its command ran, and must always read the same."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from types import SimpleNamespace

from recorder.sectors import ZEROS

from .data import History, Image, _runs, _segments
from .record import Record, Request

Objections = Iterator[tuple[float, str]]


class Snapshot:
    """Its reads must all use the same extents, and its group must have had no promotion before it."""

    def __init__(self, entry: SimpleNamespace, reads: list[SimpleNamespace]) -> None:
        self.name, self.t0, self._reads = entry.name, entry.t0, reads
        # A command that has failed may take effect later.
        self.t1 = entry.t1 if entry.ok else min((read.t for read in reads), default=math.inf)
        self._first = {(read.volume, read.start): read for read in reversed(reads)}
        extents = defaultdict(list)
        for read in self._first.values():
            extents[read.volume].append((read.start, read.saw))
        self.images = {volume: Image(them) for volume, them in extents.items()}
        self._lacks: set[Request] = set()
        self._holds: set[Request] = set()

    def add(self, history: History) -> Objections:
        value = self.images[history.segment.volume].at(history.segment.start)
        if value is None:
            return
        sources = history.sources(value, self.t1)
        if not sources:
            yield self.t1, f"{history.segment} of {self.name} holds what had not been written there when it was taken ({value})"
        elif sources[0].write:  # Of several that leave zeros, this is the first.
            self._holds.add(sources[0].write)
        missing = history.missing_from(value, self.t1)
        if missing:
            self._lacks.add(min(missing, key=lambda write: write.t1))

    def check(self) -> Objections:
        for read in self._reads:
            first = self._first[read.volume, read.start]
            if read.saw != first.saw:
                place = f"{read.volume}@{self.name} from sector {read.start}"
                yield read.t, f"{place} differs at site {read.site} from what site {first.site} gave at {first.t:.3f} s"
        lost = min(self._lacks, key=lambda write: write.t1, default=None)
        held = max(self._holds, key=lambda write: write.t0, default=None)
        if lost and lost.t1 < self.t0:
            yield self.t1, f"{self.name}, asked for at {self.t0:.3f} s, lacks {lost} of {lost.volume}"
        elif lost and held and lost.t1 < held.t0:
            yield self.t1, f"{self.name} has {held} of {held.volume} without {lost} of {lost.volume}"


def check_bitmap(bitmap: SimpleNamespace, older: Image, newer: Image) -> Objections:
    bounds = sorted(older.bounds() | newer.bounds())
    for start, stop, is_dirty in _runs(0, bitmap.runs):
        inner = bounds[bisect.bisect_right(bounds, start) : bisect.bisect_left(bounds, stop)]
        for sector in [] if is_dirty else [start, *inner]:
            if len({older.at(sector), newer.at(sector)} - {None}) > 1:
                yield bitmap.t, f"{bitmap.volume} sector {sector} differs between {bitmap.older} and {bitmap.newer}, and is not marked"
                return


def check(record: Record) -> Objections:
    reads = defaultdict(list)
    for read in record["snapshot-read"]:
        reads[read.name].append(read)
    snapshots = {entry.name: Snapshot(entry, reads[entry.name]) for entry in record["snapshot"]}
    for volume in record.group_of:
        having = [snapshot for snapshot in snapshots.values() if volume in snapshot.images]
        if having:
            for segment in _segments(volume, record.of_volume[volume], [snapshot.images[volume] for snapshot in having]):
                history = History(segment, ZEROS)
                for snapshot in having:
                    yield from snapshot.add(history)
    for snapshot in snapshots.values():
        yield from snapshot.check()
    for bitmap in record["bitmap"]:
        yield from check_bitmap(bitmap, *(snapshots[name].images.get(bitmap.volume, Image()) for name in (bitmap.older, bitmap.newer)))
