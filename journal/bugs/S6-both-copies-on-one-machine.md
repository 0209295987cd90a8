# S6: A site's two copies stayed on one machine, and `doctor` passed

**How it showed.** One of a site's two machines was away for longer than the repair time, so its copy was rebuilt beside the other. The machine returned, and nothing parted the copies or mentioned them.

**Cause.** Placement ranks a shared machine last, but takes it if there is nothing else. Only `rebalance` looked at it again.

**Fix.** A group that is in sync moves such a copy by itself as soon as a node on another machine can take it. Until then `doctor` warns of it.

**Test.** `two_copies_on_one_machine_are_parted_once_another_machine_is_up`.

**Cost.** One more copy within the site when the machine returns.

**Review.** An independent review read the change, and found nothing. It did not stage a fault.
