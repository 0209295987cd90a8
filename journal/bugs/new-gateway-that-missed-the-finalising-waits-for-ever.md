# A gateway that had not heard of the finalising waited for a seat for ever

**How it showed.** Seeds 71 and 121 of `--upgrade`, and 50 and 62 of `--upgrade --snapshots --restores`, ended with "P9 an error after convergence". A write was answered `Occupied` about 100 times, and failed after 8 s.

**Cause.** The log was at version 20 and the gateway at 19, so it asked for the seat with `Take`. That cannot say that it has waited, and so the log never gave up a holder whose gateway had restarted. It lasts for as long as that gateway does not reach the manager.

**Fix.** Only a log of version 20 answers `Occupied`, so the gateway's state machine takes that answer for the news, and never goes back.

**Test.** `a_gateway_that_has_not_heard_of_the_upgrade_outwaits_a_lost_holder`, and those seeds.

**What remains.** Such a gateway's own holders are known to the log only by what version 19 says, until it hears.
