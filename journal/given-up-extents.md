# Where an ex-survivor's extents go

**Problem.** After a promotion the ex-survivor holds acknowledged writes that the group has gone on
without. Resync is about to replace them, and the operator must be able to get at them. Nothing below
was measured; the options were only reasoned about.

**When.**
- *Hold the resync until the operator has exported or waived them.* The group stays on one site for as
  long as nobody is looking, just after a disaster.
- *Save each block before it is replaced* (chosen). It costs the node room for those blocks twice.

**In what form.**
- *In the store, as another layer.* Checksummed, but only twinsite can read it, and the store gains a
  third state for every block.
- *A log of records.* Simple to append to, but it needs a tool of ours to be of any use.
- *A sparse raw file and a text list* (chosen). `dd` and `sort` are enough, even with the node's disk
  in another machine. Writing a block twice is harmless. The price: the data has no checksums, and
  ext4's limit of 16 TiB means a file for every 8 TiB. A line is written only after its data is
  synced, so the list is true after any crash, and an export needs no lock: its cursor is a position
  in the list.

**How they reach the operator.** Nodes dial the manager and nobody dials them, so the manager orders
2 MiB at a time and the node posts it. That post is apart from the node's reports, which are taken
for stale after 1.5 s and must not queue behind data. One excerpt is under way at a time, so an export
is bound by the round trip; the files can always be copied straight from the node.

**A wrong guess.** The first export waited out the manager's whole patience, 20 s, for a node that had
lost power a second earlier and still counted as in reach. It now gives up when the node falls silent.

**Another.** A node knew itself for an ex-survivor by being in the configuration's fallback, which ends when any copy at
its site is admitted. With two copies a site, the second to catch up kept 184 KiB of 98.6 MiB; and if a sibling with an empty
disk came first, nothing was kept at all. A copy's own record of having been exposed now suffices. One that has been
replaced while it was away never resyncs, and was erased; it now keeps its whole image.
