# New: a promotion forgot a client that the survivor had fenced

**How it showed.** An independent tester of the clients found it on real processes. QEMU began to write at a survivor, and another host took over there. The manager saved both takeovers.
The survivor was lost, the other site was promoted, and a third host wrote. QEMU then reconnected by itself, its write landed, and the rightful writer got `EIO`.

**Cause.** The catalog keeps only the last takeover, and that listed only the sessions that it had spared. The promoted log had never opened QEMU's session, so it gave the client the newest rank.

**Fix.** A takeover also lists the fenced sessions that their clients have not closed. A log that follows it adds those that it lacks, as fenced and lost. It does not if a `volume unfence` has come since.

**Test.** `a_promoted_log_learns_whom_the_survivor_had_fenced_unless_they_were_let_in_again`.

**Cost.** A takeover is longer by those sessions, in reports, layouts and the catalog. A client that closed its fenced connection at the survivor after the last takeover needs `volume unfence` after the promotion, as the source of a migration does.

**What remains.** The limits in [L10](L10-fenced-client-returns.md).
