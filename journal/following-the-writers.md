# The preferred site follows the writers

**Problem.** In an operator's trial of 0.3 a guest migrated to site b while its group still preferred a. A cut gave the group to the idle site, and froze the database.

| Option | Verdict |
|---|---|
| The witness picks the site that wrote last, at the split. | Not built. The preferred site's leader is the sequencer, and the rules of membership rest on one preference that all members have accepted. The guest would also keep paying for a far sequencer. |
| The manager follows the holders of grants. | Not built. Shared volumes and anonymous clients have no holder, and a holder stays connected after its gateway has crashed. |
| The manager follows the nodes' counts of writes. | Chosen. The counts exist for `volume top`, and the change is the one that `group set --prefer` makes. Neither the protocol nor the write path changes. |

A node counts the writes that gateways send it. While a site has no current copy its gateways forward, so their writes count for the wrong site. The manager therefore forgets a streak whenever the group is not in sync.

Only writes away from the preferred site are remembered, so a deployment in its usual state keeps no entry at all.

The first and the last write must be a minute apart. Counting the minute from the first write alone would let one `qemu-img` at the other site take the preference from a quiet guest.

**What remains.** A cut within the minute after a migration still goes to the old site. Nothing can hand a group over during a cut.
