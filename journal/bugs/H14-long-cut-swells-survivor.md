# H14: A long cut takes a survivor far beyond its documented memory, and stalls it

**How it showed.** With 678 million entries in its dirty maps, a node's share of the brief's cut of three hours, a survivor took 9.2 GiB where 1.5 are promised, and stalled for 5.7 s with its disk in memory.

**Cause.** Every checkpoint encodes every dirty map into one buffer, copies that, and writes it twice. The writes that go on meanwhile copy each bitmap that they touch, and the journal waits when it is full.

**Fix.** None has been tried. A checkpoint should append only the blocks that became dirty since the last one, as it does for the store's map, and the copies that left together should share one map.

**Test.** `dirty_map_rewritten_whole`, which is expected to fail. It has 100 million entries.

**What remains.** All of it.
