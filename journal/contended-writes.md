# Contended writes and reads: one round trip again

## The problem
0.3 closed two holes at the price of round trips.

- A write that has failed must not [land on a later one](bugs/L13-failed-write-lands-late.md), even at a node whose clock stood still. A member refused any write that another had overtaken, and after two
  refusals the write reserved its place in the log. On a journal that both sites rewrite, that was nearly every write from the far site: a median of 7.2 ms against 2.1, and 1.7 bytes on the link for each byte.
- A read must not rest on a [lease alone](bugs/L13-paused-machine-reads-stale.md). It waited for the check that was under way, then for its own, and only then read the disk: a median of 3.2 ms at 1.5 ms a round trip.

## Writes
A refusal only served to find out whether the gateway still wanted the write. So a member now asks that, and keeps the payload.

When two writes cross on the link, either order is right unless one had ended before the other was issued. The sequencer need not ask across the link, then. It asks the gateway in its own site whether
*that* write had failed, and if not puts the far site's write beneath it: the entry leaves the contested sectors out. `node/view/order/mod.rs` has the rule. Nothing tentative is logged, so recovery, views and resync are untouched.

| Design | Round trips at the far site | Why not |
|---|---|---|
| Refuse, then reserve (0.3) | Up to 4 | The payload crosses up to three times, and every write of the shard pays for the table of reservations. |
| Ask the write's own gateway, and never leave out | 2, and the writes behind it wait too | It stays as the way out when a cover is not confirmed, or is refused when it is applied. |
| Leave out beneath a confirmed cover | 1 | Chosen. |

The two were built together, so the second row was not measured by itself.

### Covers, and grants
A cover may turn out to be a repeat, or be refused. The log keeps one index, that of the last whole write that changed nothing, and refuses a write whose cover is not above it. Its gateway sends it again to be logged whole.

The first design also refused to leave out on any exclusive volume, because a write could then take a volume over. With [grants](grants.md) no write does: an entry of its own comes first. But a gateway need not wait for that entry,
so the new holder's write can still find the former holder's last write as its cover. The model shows that. So **every change of fences moves the same index**. That covers a takeover, a claim, a release, a new stamp and the end of
sharing with one comparison, and the log need not know which volumes are exclusive. The index is the shard's, so a handshake on any volume costs the contended writes that are crossing at that moment one more sending.

### Choices in the code
- **Each member notes a write once**: its own at admission, and the others' when they are logged. Noting both times would have cost every write of the far site a second lookup. The model needs only the first.
- **The uncontended write** has the same one lookup as before. The sequencer adds a push onto a queue, which it searches only after that lookup has hit. Applying a write no longer touches the reservations.
- **Questions use the data channel.** There they share packets with writes, and a second socket costs a lane a third of a turn. So they can queue behind bulk, as the write itself has. The patience of 10 ms is raised by the round trip for that.
- **A gateway that would have to check its host says no.** The refusal then leads to the check, as in 0.3, and the hosts' side of the gateway is unchanged. A cover never gets the benefit of the doubt that a write has after its two checks.
- **Only the connection that brought a write is asked.** That settles a gateway that has restarted, or whose memory has gone back.
- **A question carries a new mark, and its wait is kept out of the windows.** At first it did neither. Every write was then asked about for 0.1 s after a view began, the bulk window took that for a queue,
  and `a_move_that_one_site_outpaces_ends_and_starves_neither_site` failed. The two changes were made together.
- 0.3's reservations are kept only to replay its entries (`log/format_12/reservations.rs`). The first change of fences drops them.

### How it is checked
`node/view/order/model.rs` drives the real order and the real log, with grants and stamps, through random histories with two or four members. Clocks stand still, and gateways fail writes, resend them anywhere and restart.
It is not exhaustive, and found nothing in 3 million histories. The simulator's `hot-blocks` adds volleys on a few sectors, and hosts that close among them.

| Planted bug | The model | `hot-blocks` |
|---|---|---|
| `LogBeforeTheAnswer`: ask during the sync | Catches it | Exists only in the model |
| `EchoIsYes` | Catches it | 3 of 26 seeds |
| `IgnoreVoidCover` | Catches it | 2 of 26 |
| `NoteOnlyLoggedWrites` | Catches it | 1 of 600 |
| `PassWaitingWrites` | Catches it | 2 of 389 |
| `AnyRivalIsACover` | Catches it, with a third member | None of 600 |
| `LeaveOutAcrossTakeover` | Catches it | None of 1,000 |

At first the simulator missed even `EchoIsYes` in 1,000 seeds. A gateway reports an error only after 1.5 s, by when it has lost its connections and is never asked. The quick way for a write to end is that its host closes,
and the simulator did not check that. Now a write may land on none that is issued after its gateway has seen the close, in every scenario.

The model's first volume was shared by mistake, so a planted bug was "caught" by a check that the sound code failed too. The test now requires that the same history passes without the bug.

A hostile sequencer could log a forged change of fences under an honest one's id. The honest one then got a verdict of the wrong kind, and its gateway closed the connection to an honest node.
That fault was older, and showed because the new messages changed the hostile runs. Such a change now fails.

### What remains
- A yes rests on the gateway having seen the host within 0.1 s. In 0.3 so did sending a write again. But a write that was logged first could never end up on top, and now it can, if the host's close is still on its way.
- Overlapping writes wait for each other's gateways. One that hangs holds them up once, for 10 ms and up to a tick more.
- A cover must have entered at the sequencer. If that site's gateways use its second copy, contended writes take two round trips.
- Writes that overlap in part are ordered sector by sector, as with reservations.

## Reads
A node sends a check in every turn that has a new read, with up to 16 unanswered, and an echo wakes only the groups whose check it answers. The read takes its barrier on arrival, and only the reply waits.
A read that finds damage is made again after its check, since a repair can end in an error. A node holds at most 32 MiB of such replies, and further reads wait for their checks first.

### Local reads
No read can be both local and fresh without a clock. With `local_reads`, a read carries its gateway's clock, and the leases must hold by that clock as well as the node's (`connections/local_reads.rs`).
One stopped clock then does no harm, and two do: `a_local_read_is_stale_only_if_both_clocks_have_stood_still`. The setting is the gateway's, because only the operator knows which gateways share a hypervisor with a node,
and only that gateway's hosts bear the risk. The checks are the node's and not a shard's, so that the first read of an idle shard is local too. They double a node's idle heartbeats while such a gateway is connected.
The simulator's `--local-reads` never stops a gateway's clock, and lets a read be answered for one lease into a split.

## Figures
On real processes, with 10,000 requests a second to a shared journal of 8 blocks and 2,000 to other volumes, the link carried 1.046 bytes for each byte, and no answer was wrong. That machine was too busy to time anything.

**The uncontended write.** Callgrind counted the instructions of 20,000 writes of distinct blocks, half from each site, through the state machines of the test build. The nodes took 481.0 million before and 486.1 after, which is
1% more, and the gateways' routers 225.7 and 225.2. The first version cost 4% more, because `Forward` had made every message 16 bytes longer and so dearer to move. Its serial now has 32 bits.

**Hops.** In the staged cluster, with links of three lengths, a contended write takes at most two hops more than a lone one at the sequencer's site, and four at the other. A read takes one round trip, whatever else is being checked.

**Not measured:** any latency on a quiet machine. So it is not known whether the shared journal's p99 is within 1.2 times that of other blocks, or whether a local read takes 0.3 ms. This gives both:

    scripts/bench-profile /dev/shm --local-reads true -- --rate 5000 --reads 20% --journal-rate 20000 --no-floor
