# `volume unfence` may never let a new client in

This bug is open. It came with 50fbc1bd, which [keeps a client fenced when its gateway has too many lost sessions to keep](L10-fenced-client-returns.md). That change stays, because the old bug lost data and this one loses none.

**How it shows.** An independent tester of the fixes to fencing found it, on real processes. The group has been promoted at some time, and 32 or more clients have ever lost a connection to the volume at one gateway. That list never shrinks.
After a takeover elsewhere and `volume unfence`, a new client of that gateway gets `EIO` for its writes. From one address it took three unfences in all. If each try came from a new address, as those of pods do, none of ten got in.
Before that change, or in a group that has not been promoted, the first try works.

**Cause.** A stand-in takes the place of each client that the gateway drops from its list. `note_recalled` makes it after the recall, so the log first sees it when the next session opens, which is after the unfence.
A promoted log takes it for a session that it has missed, and fences the gateway's clients. The refused connection then counts as lost, which pushes out another client and makes a new stand-in.

**Why it is not fixed.** No fix has been tried. Recalling the stand-in as soon as it is made may be enough.

**Test.** `unfence_lets_no_new_client_in`, which is expected to fail.
