# A gateway served a renamed volume under its former name

**What happened.** Two volumes swapped their names while a gateway could not reach the manager. Its hosts then read and wrote the wrong volume, in two cases.
- The gateway had `serve_unattached`. A rename ended the volume's attachments in its log, and such a gateway needs none.
- The catalog then went back to before the swap. It listed both volumes under their ids, and had gateways keep whatever other names they had. That gave the former names fresh listings, which the log accepted.

An old backup could also give a volume its former name in the catalog. And `volume rename` refused to give it the right one, because a gateway had that name, although for the same volume.

**Fix.** A rename counts as a detachment of all clients without an attachment, so the log refuses a gateway that has not heard of it. A listing carries the hash of the logged name,
and a gateway drops every name that contradicts it as it hears of the rename. A restore goes by the same hash. `volume rename` now also needs version 18, whose orders it sends.

Comparing the name in the handshake's answer was not built. A claim has fenced the volume's holder by then.

**Tests.** `names_change_behind_a_gateway` in the promise check failed in both ways before the fix. There are also tests of the directory, and of the manager in `fences.rs`.

**What remains.** After an old backup, such a volume is listed under its id until a newer backup is restored or it is renamed again, which ends its grants.
