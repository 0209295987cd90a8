# New: the simulator asked for diverged data that no promotion had given up

**How it showed.** Three fresh seeds failed on `579b8878` with "P2 diverged data was not saved": 132013770 and 132036703 of `mixed`, and 132026732 of `lost-takeovers`.

**Cause.** The checker was wrong in both cases.
- In the first two, the promoted image had lost a block to rot. The joiner now [finds such a block by its checksum](L2-resync-spreads-loss.md) and stages it again, so the write was served and had no need to be saved.
- In the third, a member lost power before it heard of its admission. The checker read its old image, in which a write was still the last. Its staged layer had the write that followed in the log, and it saved that one.

**Fix.** A write that its node stages again counts as kept once that node is admitted, unless the sector is staged as lost before that. For a member that has yet to hear of its admission, the checker asks for the writes in its staged layer, which it had not asked for before.

**Test.** With that change alone the three seeds pass. The planted bug `DiscardDiverged` is caught in 162 of 600 seeds of `lost-takeovers`, as before.

**Cost.** None. The product did not change.

**Review.** An independent review traced the three seeds, and agreed that the old checker was wrong. It found that the first version also excused a staged write whose layer was never admitted, which is now checked.
