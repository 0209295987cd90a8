# F1: One guest's trims filled the disks of both sites

**Found by** independent tests of a node's storage and of long cuts.

**How it showed.** After 600,000 scattered trims above a snapshot, one checkpoint wrote maps until the disk was full, at both sites, and no restart helped. A million trims during a cut did the same to the returning node.

**Cause.** The step that selects a layer also carries all its trimmed ranges. Each part of a sweep began with that step, and once it was longer than a part, each zone got a part of its own.
A recovery then needed space for its data before it came to removing the unfinished map.

**Fix.** A sweep selects a layer with empty marks, and writes the real ones after its last zone. Nothing reads a sweep before it has ended, so the format is unchanged.
The ranges are kept in chunks that successive roots share, in place of a tree that each checkpoint copied.

A start on a disk with little room first removes what an unfinished checkpoint has left (`full_start.rs`). A finished map that is far longer than its contents is written anew, and if there is no room for that, its second copy goes first.

**Tests.** `a_map_has_a_layers_trims_only_once_however_many_zones_it_has`, with a snapshot and with a staged layer, and `a_start_removes_the_unfinished_map_or_journal_that_has_filled_the_disk`.
The original cases now have maps of 9 MiB and at most 32 MiB. With ten times the trims, 6 million on 10 TiB, the maps peaked at 317 MiB and the node's memory at 812 MiB, against 438 MiB after the first million.
Folders that 0.4 had filled to the last byte went from 699 to 157 MiB at their first start.
`the_reserve_holds_through_trims_snapshots_clones_and_resyncs_and_all_space_returns` mixes all that takes space on nearly full disks.

**What remains.** A checkpoint that changes a layer still writes all its ranges once, at about 8 bytes each. Ranges that hide no data are kept, since dirty bitmaps report them, until the node has no free space (`a_short_disk_remembers_only_the_trims_that_hide_data`).
