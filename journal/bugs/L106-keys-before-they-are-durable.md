# A rotation locks a node out, or destroys the only key of diverged data

**Found by** independent tests of a node's disk and of the known issues, on `342a106d`.

**How it showed.** In three ways.
- The node took a new key as soon as its file had been renamed, and sealed both checkpoints under it. The power then failed before the command had synced that name, and the node could not start again. That happened in 8 of 8 runs.
- A former survivor started in the middle of a rotation, while the two files of a set's key could not be read. `key rotate` retired the old key, and the diverged data could never be exported.
- One of those two files was old, and under a key that had been dropped. The node refused to start, although the other opened.

**Cause.** The node took what it could read for what was durable. `master_of` took a file that it could not read for one that needs no key. The check at a start wanted the key of every copy.

**Fix.** `Source::load` syncs the file and its name after it has read them, for the node and the commands alike. So it does not matter who wrote the file, or how. The other option was to have the command add the key in second place first, which would not cover a file that is edited by hand.
`Needs` keeps each copy's answer, errors included. Either copy is enough for a start. No key is retired, and `key check` fails, while a copy of a set's key or of a checkpoint cannot be read. A running node tries the sets again every 10 s until the rotation has ended.

**Tests.** `a_key_is_not_used_unless_its_file_and_its_name_have_been_synced`, `either_copy_is_enough_for_a_start_and_an_unread_one_keeps_every_key`, and the rotation in `no_file_has_what_hosts_wrote_after_a_cut_a_resync_a_snapshot_and_a_promotion`.

**Cost.** A node does not start while the syncs of its key's disk fail.
