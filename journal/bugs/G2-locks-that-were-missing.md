# Three kinds of disk had no lock

**How it showed.** An independent test of clients found it. A stray write landed, and fenced the guest, on a seat after an orderly restart of its gateway, on a disk that had only been read, and on one that had been plugged in.

**Cause.** A gateway that stopped ended a shared volume's paths, only to have their last writes forgotten. A claim's lock passed to its guest at the first write. And libvirt calls no hook for a disk that is plugged in.

**Fix.** A gateway that stops ends no path. [The gateway keeps the claims](../claims-at-the-gateway.md), so a disk is locked once it is open, and any other disk of that process from its first write. The gateway also tells the log of a process that ends without having reconnected, so that its locks end.

**Test.** `a_guest_with_a_seat_keeps_its_lock_when_its_gateway_stops`, `claims_and_locks_outlast_restarts_of_the_gateway_and_end_with_their_guest`, and those in `guests::libvirt`.

**What remains.** A disk that is plugged in by its plain name has no lock until it is written, since it may be read-only.
