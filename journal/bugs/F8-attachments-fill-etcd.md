# F8: Attaching the volumes of a large group fills etcd

**Found by.** An independent test of what the code assumes about other programs.

**How it showed.** After 991 attachments in a group of 3,000 volumes, etcd had reached its quota of 2 GiB and refused every change. The manual's remedy left it full.

**Cause, as read.** A change to one volume stores its whole group (the manager's `catalog/etcd.rs`), and etcd compacts only every five minutes. `etcdctl defrag` treats one member, unless it is given `--cluster`.

**Open.** No fix has been tried.

**Test.** `attaching_a_large_group_fills_etcd` in `checks/known-issues`, expected to fail. It has 300 volumes and a quota of 8 MiB, and does not try the remedy.
