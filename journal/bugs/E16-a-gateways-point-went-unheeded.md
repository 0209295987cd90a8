# E16: A gateway knew of a lost write, and nothing came of it

**Who found it.** A review of the project's own records, from the list of what cannot be detected. Nothing had been run.

**How it showed.** In two labs of a975e638:
1. Both sites' disks lose a write while its gateway is paused. The other site's hosts write twenty more. The gateway wakes, and serves the old block.
2. Site a is lost, and site b returns without its last write. Its gateway runs all the time. `group promote` takes that image as current.

**Cause.**
1. A gateway's point was compared only with the length of the log. Any entries of others hid the loss.
2. The member knew that it lacked the write, but counted itself as damaged only once it had heard its peers. So the witness never learnt of it.

**Fix.** A copy is asked whether it has that gateway's entry, and says so when it has not.
1. A gateway's point is one of its own entries, and it names the point to a copy before it sends that copy anything. So the log keeps each gateway's last committed index (`log/authors.rs`), and a point beyond that is lost.
   The table is part of the log's state, so it outlasts restarts, resyncs and moves. The group then waits for a promotion, as it does if the log is short.
2. A member that lacks such a write reports itself as damaged. `status` names its image, the promotion needs `--accept-older-image`, and it ends every grant and connection.
   The gateway may have been lost with the other site, and return after the promotion. So the log also keeps the timeline since which no promotion was meant to lose a write. A lost write of those timelines gives an event, and a warning in `status` for an hour.
   It does not stop the group: the operator has chosen that image, and could only promote it again.

| Option | Why not |
|---|---|
| Put the view into each point, and keep the first index of every view | It changes every write's reply and both of the gateway's files. The list grows with each reconnection, so a flapping link would push out what matters. |
| Keep the table only in memory | A second restart or a resync would hide the loss again. The tests have both. |
| Journal the damage at once | A member that was removed unawares lacks writes too, and its disk is sound. It would stay marked after it had learnt that. |

**Test.** `a_gateway_that_returns_late_notices_a_lost_write_although_the_log_has_grown_past_it` and `a_promotion_says_that_a_site_lacks_a_write_that_only_a_gateway_knows_of` are the labs, and `a_gateway_that_returns_after_a_promotion_has_its_lost_write_reported` has the late gateway. The last tests of `histories/gateways_remember.rs` add the controls.
Two older histories promoted an image whose loss nobody knew of, although a gateway did. Their gateways now lose their folders, and they assert what they did before.

**Cost.** Each member stores one number for each write that it applies. That was not measured. A log's state has about 10 bytes more for each gateway, of at most 1,024.
The first part needs version 19, so it covers the writes made since an upgrade was finalised.

**What remains.** Other gateways serve without the write until the one that knows of it connects. [L24](L24-survivor-and-witness-both-old.md) shows why no group can wait for every gateway.
