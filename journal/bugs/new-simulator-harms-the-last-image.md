# The simulator emptied the only copy that its operator could promote

**How it showed.** The simulator found it. Seed 100606339 of `mixed` ended with "P9 no convergence" at `721f0590`. The survivor was switched off for good, and the other copy had a disk from before the group was founded. The witness rightly refused every promotion.

**Cause.** The simulator broke its own rule that one harm is outstanding at a time. It had let the survivor run for a while before the promotion. The group came back into sync, which freed the budget of faults.
After another split the operator switched that survivor off, and did not take the budget again. The next fault was thus allowed to harm the only other copy.

**Fix.** The promotion counts as outstanding again when the operator switches the survivor off. No check has changed. A calamity still harms several disks at once.

**Test.** The seed passes at `721f0590` with this change, and that fault is called off in it. There is no other test, since the product was not at fault, and any change of the protocol reshuffles the seeds.

**Cost.** None.

**What remains.** Nothing is known.

**Review.** None yet.
