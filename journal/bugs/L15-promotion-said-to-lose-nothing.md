# L15: With a standby, a promotion was said to lose nothing, and lost every write since the split

**How it showed.** One partition left site a with the first witness, and site b with the standby and the manager. Site a went on alone. `status` advised promoting b, and said that this would lose nothing. It lost 100 of 100 writes.

**Cause.** A witness called a member's image current whenever its own record showed no removal, even if the member had promised another witness.

**Fix.** A witness calls an image current only if it has decided for the group before, and is the last witness that the member has promised and heard decide. No other witness can then have taken the group over, since that needs every
member's promise. Any other member's image is `unconfirmed`. `status` and the preview then say that its volumes may go back, and never that nothing is lost.

**Test.** `only_the_witness_that_would_know_of_a_removal_calls_a_member_current`, and the simulator's script `each_site_reaches_one_witness`, which catches the planted bug `VouchForOtherWitness`.

**Cost.** The API has a new kind of image. Some promotions that do lose nothing are no longer said to, such as one through a witness on an empty folder.

**What remains.** A witness or a member with an old disk can still be wrong about this, which the preview says.

**Review.** An independent review read the fix and reran its script, and found nothing.
