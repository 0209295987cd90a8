# F14: A node whose disk was not mounted filled the bare mount point, and nobody was told

**Found by** an independent test after reports of other products' failures.

**How it showed.** A node restarted on an empty folder, on a far smaller file system. It was filled again, and neither `status` nor the events said anything.

**Cause.** That is also how a disk is replaced, so nothing treated it as news.

**Fix.** The manager records a warning when a node's first report lacks the copies that it was known to have. `status` shows it for the node's groups until they have been filled.
If the file system is less than half as large as before, the warning stays until the node or the manager restarts. Refusing to fill the node would have broken the documented way to replace a disk.

**Test.** `a_node_that_comes_back_empty_on_a_smaller_disk_is_named_until_it_is_restarted`.

**Cost.** A planned replacement causes the same warning.

**A race.** The test failed in one run of six on a busy machine. By the code, a node has its orders before its first report, so its blank copies can have learnt their configurations by then, and they then looked like old ones.
The manager now also goes by the volumes that the node's last run had.
