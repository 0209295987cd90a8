# The fault model, and the attempts to refute it

**Problem.** 0.4.1 listed 43 losses. A review called 18 of them limits, under six statements, and some remainders and other rows too. A row may leave the known issues only if somebody who did not write its argument has failed to refute it.

**Method.** Each row got two questions, by reading unless a run is named. Is there a design that prevents it, within the promises and one round trip for a write? Does it happen without breaking its statement?
A design that only adds one more disk to those that must fail is no refutation. The numbers are the rows of that table at `9a8089a6`.

## Refuted
| Row | The argument | What is wrong with it | Outcome |
|---|---|---|---|
| L39, a handshake names an old size | It needs a catalog that has gone back, and to refuse was tried. | It needs no disk to go back. On a lab of 0.4.1 with etcd, the third site's manager was killed, site b's led, site b was isolated, and the volume was grown. Two handshakes of two at b named the old size. And what had been tried was to refuse every handshake in an outage. | **Fixed,** below. |
| L29, a clone and a restarted witness | A node runs once. | True, but no disk fails in it, and the witness had known the fact that it then forgot. | **Fixed,** below. |
| L20, a rollback in a resync, and rot | The group has one copy. | The other site has those sectors, and the survivor knew it until it threw its map away. A resync that sets single volumes aside would keep them. | **Fixed** [later](what-the-joiner-had.md). The map cannot simply be kept: once a block has been staged, its sectors are relative to the layer that the restart discards, so keeping them could serve stale data. |
| L22, a write in flight at a split, and rot | Only the survivor acknowledged the write. | The returning site had applied it, so both had it on disk, and its position says so. The survivor's map starts at its own commit, and does not say which entry dirtied a sector. | **Fixed** [later](what-the-joiner-had.md). It needs a stored list of the entries that were in flight, carried through snapshots. |
| A thief's invented group, planted volume, forged index and forged counter | Whoever has a credential is believed until it is revoked. | The last two outlast the revocation, and the first reaches other groups. Layouts that the manager has signed would end the first two, and a promotion that starts the counters afresh might end the others. | They lose no honest data, and **stay** in the table of status and security, without "no fix is possible". |
| A preview does not name a lost volume | The catalog has gone back. | A gateway that is heard can know that volume's name and shard. | It **stays** in that table. |

## The statements that had to change
- **M2** said that a write is safe while one disk that recorded it neither fails nor goes back. In L30, L37, L38 and L42 a gateway or node may have it intact, and only be unheard. The statement now says "and is heard".
- **M3** limited the cost to what was written since the split. L32's second form and the block that only a replaced copy has concern blocks that nobody wrote. L31 and L34 are the price of a promotion, and not of rot.
- **M4** did not count `catalog adopt` as the operator's word, which L43 needs.
- **M5** spoke of grants. A process on a shared volume has a grant but no seat, and a reader over TCP needs no `anonymous_writes`, so the statement is now about what can be told apart.

## Not refuted
| Row | The attempt | Why it fails |
|---|---|---|
| L8, one proxy | Refuse a process's second writing connection. Or have the hook tell the guests apart. | A storage daemon uses one connection for all, and the hook never sees the proxy's requests. |
| L12, a commit that fails between its syncs | A further phase, or a note elsewhere that the commit failed. | The last sync of any scheme can fail after it has taken effect, and the disk takes no note. The error says that the outcome is unknown. |
| L13, a bit flips | Keep checksums over the remaining gaps. | That narrows it. The payload has no checksum before the gateway has read it, and the checking code can be hit. |
| L30, both sites lose synced writes | Record each write at the witness, or wait for the gateway's disk. | The first is a round trip to a third site. The second fails writes on one fault. Each only adds a disk. |
| L31, diverged data | Copy it to the other site. | That narrows it. The disk can fail before the survivor returns, and the operator has given those writes up. |
| L32, a comparison and a lost checksum | Keep dirty maps through a promotion, or believe the joiner. | The map is on the disk that rots. To believe the joiner serves stale data if the block was written. |
| L34, a late acknowledgement | Have the gateway check again, or the host. | The reply may already be in the host's socket. |
| L35, a hidden survivor | Need every witness and every stale copy for a promotion. | A site that is lost with one of them could then never be promoted. |
| L37 and L42, a survivor and the witness go back | Always wait for the manager, or distrust a member that has been alone. | The same observations follow a plain loss of power, after which the group must serve without the manager. |
| L38, a name is given out again | Put names in the nodes' logs. | Those nodes are unheard and unknown. |
| L40, a paused node and its clone | Distrust a process that has noticed a pause. | It would have to ask the witness, whose disk is gone, or the manager, which is down. Saved runs do not help for the same reason. |
| L41, a stopped clock | Ask before logging each write. | That is a second round trip. |
| L43, a wrong vouch | Refuse the restore whenever the backup is unsure. | The old data has been served before the restore begins. |
| L2, L9 and L11, for anonymous hosts and those with no seat | Know a host by its address or certificate, and fence its former connection. | Two guests share a machine, and one guest changes machines. Nothing says which has replaced which. |
| L10, an anonymous repeat | Keep its writes as for a grant. | The repeat comes on a connection that has no tie to the old one, and another host may write the same bytes. |
| L7, a namesake by the plain name | Never reuse a snapshot's name. | That breaks scripts that do, and a new reader must get the new one. |
| L33, a cut that nobody saw | Hold a site whenever its gateway starts on an empty folder. | A gateway that was only down would still hide the cut, and each reinstallation would cost a site its service. |
| L6, a command that has begun | Stop it at its deadline. | The pause can fall after the last check. The rollback, which could undo later writes, is dated in the log. |
| An aborted migration's destination, which is what remains of L17 | Limit a handover's age, or look at the source's last requests. | A destination that has succeeded can be as slow, and a source writes and flushes until its end in both. |
| Memory that is restored without the hook, which is what remains of L18 | Refuse a process that writes without having read. | A guest that boots and one that is restored are both new processes, and either may read first. |
| A block that only a replaced copy has | Serve the old copy's block. | Its map went with its place, so nothing shows that the block is current. To keep maps for ever is unbounded. |
| An old catalog loses an attachment, or revives a promotion | Keep attachments in the logs. Wait for every node. | The first adds a disk, and the second refuses every restore beside a lost node. |

## A witness saves the runs
From version 20, a group's record has the last runs of each copy. The witness saves a member's new run before it announces anything about the group, as it does a new configuration. So whichever clone it has confirmed, it knows the first process as replaced after its own restart.
The rule only withholds trust, so the model is unchanged. The test is the former known issue, now `so_does_one_that_has_heard_the_clone_only_before_its_restart`.

A restarted node waits for one more save at the witness, in one batch for all its groups. Each whole record is now tagged, and so larger, which a stampede pays for. Neither cost has been measured.
A clone that only a standby has confirmed, or one with its original's memory, is still not known.

## A manager needs a witness to name a size
A manager that has not heard the shard serve, or whose leadership is in doubt, now names a size only while it hears a witness that knows the group. A witness would report a split that a member has missed, and calls a successor if there is one.

To refuse whenever the manager is unsure would be simpler, and would end the case in which the witness's disk is old too. But it refuses hosts after every loss of power until the group serves, which was [a bug](bugs/W3-handshakes-refused-after-a-power-loss.md) before.
The cost is that a host cannot connect at an isolated site whose own manager was the active one. It could not with any other manager.
The tests follow `no_old_size_is_named_when_the_catalog_has_gone_back_or_is_out_of_reach`, and replace the script `old_catalog_names_an_old_size`.

## An old sector that was the newest
`a_rollback_in_a_cut_costs_no_image_the_unwritten_sectors_of_a_rotten_block` failed once on a busy machine with "v has an old sector". It asserted only that the read failed, and never looked at the data.

The first guess was that it had spoilt a dead copy of the block. There was only one copy on disk. But the test spoilt it as soon as a checkpoint had written it, and a node serves a block from memory until that checkpoint has ended.

| The story on 0.4.1 | The sector, at both sites | `status` |
|---|---|---|
| The failure | Readable | 2 blocks with no good copy, 1.5 KiB given up |
| With a pause before the link heals | `EIO` | 3 blocks, 1.0 KiB |
| With 1.5 s added to the last checkpoint's sync | The newest data | 2 blocks, 1.5 KiB |
| The same, and the block is spoilt only once a later checkpoint has begun | `EIO` | 3 blocks, 1.0 KiB |

So the resync had sent the good block from memory, and the read was right. The test now waits as in the last row, which takes a write to another block. It still fails if the sector can be read at all, and says whether that was old.

## A raw NVMe write that is bounced in part
**The argument.** A write of over 32 KiB lands in part and is bounced with no fault. Its repeat must then succeed (P13), and a new write of the same bytes looks the same on the wire, so one of the two is treated wrongly.

**Refuted,** by reading. The premise is our own choice: one command becomes several entries of the log. A write that is one entry has landed nowhere when it is bounced, so its repeat is simply a new write.
A command has at most 128 KiB and a message 256 KiB, so it need not be cut. Or hosts could be told to send at most 32 KiB, which would also cut their reads. A trim needs one entry for all its ranges, or a limit of one range.
[The entry on repeats](repeats-of-registered-hosts.md) says what was done.
