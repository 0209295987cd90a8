# A resync keeps zeros apart from data

## The problem
One dirty map held both written and trimmed blocks, and a counter guessed how much of it was data. Two defects followed.

- The counter added every write, and was capped only by the map's size. After a trim of 1 GiB, rewrites of one block raised the
  demand for room without end: 100 MiB for 4 KiB.
- Chunks of zeros counted as progress, so writes that had outrun the resync went on waiting, but only data let any through. With 60 TiB trimmed,
  the survivor took no write for 40 s.

A relative: a resync by comparison demanded room for blocks that the source no longer has.

## Options
- **Only stop counting zeros as progress.** Writes scattered over a trimmed range would still put a little data into the chunks, keep the throttle on
  and get almost nothing from it. The demand for room would stay wrong.
- **A second map of the data within the first.** It doubles the memory and the work of every write during a cut.
- **Two disjoint maps (chosen).** A write without trims costs one more look-up in an empty tree. The need for room is the size of one map.
  A pass sends the zeros and then the data, so the throttle sees either steady data or none, and lets go after a second of none.
  The counter and the growing stride for zeros are gone.

Sending zeros whenever there are any was rejected, since a stream of small trims would starve the data.

## Costs
Writes into a trimmed range now cut its runs up. A bitmap that grows beyond twice the size of plain bits is converted.
A block that is rewritten after it has been staged still counts as needing room, because the store copies on write.
