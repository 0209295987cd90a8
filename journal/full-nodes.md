# A full node leaves while it still has room

## The problem
A nearly full node refused its own site's writes, but went on taking the other site's until the disk had no space at all. Its checkpoint then
waited for space, and the node fell silent. Deleting a volume frees space only through a checkpoint, and recovery ends with one, so the node
could neither be given room nor be restarted. On 512 MiB of tmpfs, deleting 300 MiB freed nothing.

A copy that was out also applied deletions only at its admission, which was waiting for the room that they would have freed.

## Not filling up
- **Refuse the shard's writes at both sites.** One small disk would stop a group that the other site can carry.
- **Fall silent at the reserve.** The node would then not hear of a deletion, and two mirrors that fill together would stop altogether.
- **Resign.** Two members that did so together would leave no current copy.
- **Say that it is full, and ask for a handover (chosen).** The witness already removes a departing member only if the rest can go on. The flag travels
  in the member's standing, which a lead must have read before a later lease counts, so no data follows it. Writes wait 2 s for the handover, and then get `ENOSPC`.

There are two thresholds, one journal apart. With a single one, the first of two mirrors that fill together would leave just before the second refused writes.
The free space is also measured after every eighth of a journal, since a small journal can be written several times over in 100 ms.

## Deleting at a copy that is out
- **On the layout's word.** The members may never act on that order, if the catalog is put back first. The source's dirty map would not cover the volume, and the copy
  would be admitted with zeros in it.
- **On the word of the source's committed log (chosen).** Within an era that deletion is final, and across eras copies are compared.

The copy also takes the volume out of its own table, so that after a promotion it cannot serve zeros. A sibling promoted with it may still have the volume, so a member
has such deletions logged in its next view. P4 holds for every volume that the copy still lists. The simulator did not catch the planted
bug here at first, because it skipped volumes as soon as their deletion was ordered. It now checks a volume for as long as the copy lists it.

## When something else fills the disk
No threshold helps then. A full node soon has nothing unsaved, so it needs only the space for a small checkpoint, and a ballast file of an eighth of the
journal keeps that. Ballast of the journal's whole size would also cover a busy node whose disk is filled at a stroke, but would double what an empty node takes.
