# Testing the claims of `status` and `doctor`

"OK" from `status`, and exit 0 from `doctor`, say that the loss of either site would lose nothing and stop nothing. [An experiment](../crates/twinsite/tests/end_to_end/claims/mod.rs) holds them to that.
It sets up random lasting faults, gives them 10 s to show, and destroys a site as soon as either command allows it. The other site must then serve every acknowledged write within 10 s.
Other cases destroy a site against the warnings, and follow the advice.

## When the machine stalls
A stall of the machine that runs the lab is a fault that no case has drawn, and it can remove a copy after the claim was made. So a site that misses the 10 s is excused if a thread that sleeps and syncs
was 0.4 s late at some time from 10 s before the claim onwards. That excuse could hide a false claim, so it is limited in three ways:

- The advice must still recover every write that was acknowledged up to 3 s before the claim.
- With the case's faults still in place, the site must take over by itself within 20 s of the last stall, unless `status` shows that the group had split.
- The default seeds fail unless some site has taken over in time while faults lasted, and another after they were mended.

No case is run twice. An excused case used to have its faults lifted and to be run again, so a site that would never have served could pass in the next run, or by being excused in all three.
A stall can still hide a site that is late, but no write that is lost, and no site that stays down although the group had not split.

An independent review checked that change by staging a stall after the claim. A site that could not serve, for lack of its node, its gateway or the witness, failed the case each time, where the reruns could have let it pass.
A site that is only late is now excused by one stall and not by three, which is the price of running no case twice; that includes the three cases with a given fault. The review found one fault. A split was read from the advice to promote,
which names only one of the groups that it is for, so a stall that split both groups failed the case although nothing false had been claimed. It is now read from the group's own state, which also excuses no other advice to promote.
A second review read that change, and found it as strict: it applies only after a stall, and the promotion must still keep the writes that the claim vouched for.

## What it does not show
It draws no fault of the manager's own process or disk, and no host has a certificate. A promotion that is said to give up the writes since a split is held only to keep those from before the faults.
The default seeds are a small sample: an independent review removed the fixes of the bugs that the experiment had found, and they still passed. So three cases have a given fault, and each fails without its fix.
