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

## A rename that was not yet committed
**What happened.** A group served at site b alone. Its gateway lost the manager, and its node did so just as `volume rename v w` began. The command failed, and the rename stayed ordered.
`volume rename x v` in another group then succeeded. Site a served the new `v`, while site b read and wrote the old one, whose log knew of no rename.

**Fix.** The catalog keeps the former name until the log has the rename, as it does for a deletion. Gateways get the new name only then, since a catalog that went back could free that one too.
Refusing every new name meanwhile would have needed no new field, but one stopped group would have kept all others from getting volumes.

**Test.** `a_rename_frees_one_name_and_publishes_the_other_only_once_it_is_committed` failed before the fix.
