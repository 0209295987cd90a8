# X7: The package ran every role as the same user

**How it showed.** By reading. In the documented layout the witness and the manager share a machine, so the witness could read the manager's credential and the catalog with every group's key.

**Cause.** All units had `User=twinsite`.

**Fix.** Each role has its own user: `twinsite-node`, `twinsite-gateway`, `twinsite-witness` and `twinsite-manager`. The group `twinsite` remains, for the users of a gateway's socket.

**Test.** The package's test requires each unit's user, and that only that user can enter its folder.

**Cost.** Whoever upgrades must give each credential to the user of its role before restarting. systemd changes the owner of the folders.

**What remains.** The nodes of one machine share a user.
