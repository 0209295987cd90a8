# A witness with a hung disk stopped a survivor by proposing a hold

**How it showed.** An independent review of [L21](L21-manual-resume.md) hung the witness's disk while site b was under maintenance, and cut the link. Site a then served nothing, not even reads.

**Cause.** The witness proposed to hold site b. The members accepted that and stopped, and the witness could never save it. Admissions and rearrangements already waited for a slow disk, but holds did not.

**Fix.** No hold is proposed while the witness's disk is slow, and nor is a change that only lets a crossed group write again. The members keep their routes to the site closed meanwhile.

**Test.** `a_witness_whose_disk_has_hung_starts_no_hold`.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail without it, and found nothing.
