# H2: If name lookups took over a second, no connection was ever made

**How it showed.** The site with the first name server was lost, so that each lookup took 5 s. A gateway at the surviving site never reached its node, a restarted node never reached the witness,
and the manager heard nobody, even over connections that were open.

**Cause.** The lookup was inside the timeout of the TCP connect, and its answer was never kept. The HTTP client looked the name up for every call.

**Fix.** `twinsite-names` keeps the last good answer for each name, and looks names up on threads of their own, one at a time for each. A process resolves the names of all its nodes,
witnesses, managers and members of etcd when it starts. The dialler and the HTTP client share that cache. A dialler also starts each attempt with the next of a name's addresses,
so that one which drops packets no longer hides the others.

**Test.** `a_peer_is_first_dialled_after_the_name_server_has_been_lost` in `twinsite-net`, and `the_last_good_answer_is_used_while_lookups_hang_or_fail` in `twinsite-names`.

**Cost.** After a name has changed, the first attempt still goes to the old address. Each name is looked up once a minute.

**What remains.** The cache is in memory, so a process that starts while no name server answers waits for one. A slow one only delays it.

**Review.** An independent review read the fix, and saw its tests fail without it.
