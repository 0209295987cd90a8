# F8: Attaching the volumes of a large group fills etcd

**Found by.** An independent test of what the code assumes about other programs.

**How it showed.** After 991 attachments in a group of 3,000 volumes, etcd had reached its quota of 2 GiB and refused every change. The manual's remedy left it full.

**Cause, as read.** A change to one volume stores its whole group (the manager's `catalog/etcd.rs`), and etcd compacts only every five minutes. `etcdctl defrag` treats one member, unless it is given `--cluster`.

**Fix.** Once version 19 is in force, a line of the log in etcd is a patch of the record's last JSON. The log is also rewritten once its patches stand for 512 MiB, which bounds a takeover's work. The manual's remedy has `--cluster`.

**Rejected.** Having the manager compact etcd, which would leave each change as costly as before.

**Tests.** `a_change_to_one_volume_costs_etcd_little_once_version_19_is_in_force` and `a_patch_has_a_pinned_format_and_gives_the_new_text`.

**Cost.** A new kind of line. The manager still encodes the whole group for each change, and the embedded catalog still writes it.
