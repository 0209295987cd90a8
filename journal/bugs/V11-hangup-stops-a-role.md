# SIGHUP stopped each role for good

**How it showed.** An independent test under systemd sent the signal, and all four units stayed inactive.

**Cause.** No role handled it, and systemd takes that death for a clean stop.

**Fix.** The roles ignore it. The unit restarts one that it kills before that is set up.

**Test.** `no_role_stops_at_a_hangup`.

**Cost.** A role that was started in a terminal outlives that terminal.
