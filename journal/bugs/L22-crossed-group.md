# L22: A group with crossed shards is half on each side

**How it showed.** After two nodes had failed, each site held a different shard. After a cut, both sites acknowledged writes for up to 0.78 s. And when one site was then lost, the other's only image held write B without an earlier write A.

**Cause.** Each site wrote its own shard on a lease from the other, which outlives a cut. And writes went on while the group was crossed, so each site's current shard moved ahead of its old image of the other shard.

**Fix.** A write to a crossed group waits for a [lease check](L13-paused-machine-reads-stale.md) that began after it arrived, so neither site takes a write that is issued after a cut. `64be1f4` had the same rule.

When a site that had every shard comes to have only some, the configuration lists the copies that it has lost as its **complements**. They hold every acknowledged write, so they and the site's members are one ordered image.
While any copy is listed, the group takes no write, trim or zeroing. Reads, fences, changes to volumes and resyncs go on. The list ends in one of four ways.

| Event | What follows |
|---|---|
| The site has every shard again | Its complements are no longer needed. |
| The other site has every shard again | This site leaves as a whole, as it would have if only its own node had failed. The witness waits 0.7 s first, so that the gateways have reached the copy that has just returned. |
| The complements of some shard report empty disks | The site has no ordered image to lose. Once that holds for both sites, the group takes writes although it is crossed. |
| The operator promotes | A site's complements count as part of its latest image, so its promotion needs no `--accept-older-image`. |

So no acknowledged write reaches only part of an ordered image. A site that has already lost an image of some shard has none, and its other shards [return one by one](../crossed-shards.md) as before.

We looked for a way to keep both the order and the writes. Each site would have to keep its current shard as it was at the crossing while that shard moves on, which needs snapshots in the store. Writing to one site's shards alone
keeps both images ordered, but is of no use to a database that spans the shards.

**Test.** The simulator's P5 allowed 1 s after a cut, and now allows nothing. It catches the planted bug `WriteCrossedOnLease`. Its P4 now judges every acknowledgement by the history of members alone, and catches `WriteWithComplements`. It also checks the order across
a promoted site's members and complements. On real processes there are `each_site_loses_a_shard_and_goes_on` in the audit, and two tests in `end_to_end/crossed.rs`. The model has one shard, so it does not cover this rule.

**Cost.** A crossed group refuses writes, for hours if its lost nodes stay away and a large shard has to be rebuilt. Writes wait at the gateway for the first 6 s, and fail at once after that. The audit's `crossed_shards_at_once` and two scenarios of the promise check
demand writes there, and are expected to fail. The site that returns second usually drops out for a moment, so `--resume manual` holds it. When a crossed group does write, each write takes one or two round trips over the link longer.
A configuration has one more field, a route one more preference, and the API the rule `uncrossed`.

**What remains.** Site a may leave as a whole, and site b go on and then lose its only copy of one shard. If a has lost another shard too, the images that are left are from two moments, and no ordered image exists anywhere. The group stops.
An operator who gives `--accept-older-image` gets those images joined, and is told what that breaks. Refusing that too would only make the surviving data unreachable. Keeping a's other shards in sync instead would spoil a's image, which is this bug again.
`borrowed_image_breaks_write_order` and the promise check's `crossed_shards_one_after_other` show it.

**Review.** An independent review read the fix and reran the script for the first cause, and found nothing more.

A second review looked at the hold on writes. `histories/crossed.rs` stops, wipes, shuts down and cuts off the nodes of groups with two and three shards. In 3,000 seeds of each of its tests, one fault at a time never held writes,
and every hold ended with the faults. CI runs 60 of them. By reading, a drain, a move or a resync cannot start a hold either, since none takes a site's last member of a shard. A restart can, while the other site is still being rebuilt after a lost disk.
A write to a shard that has no complement would spoil nothing. It is refused all the same, since part of a group is of no use to a database that spans it.

**Later: a whole image comes first.** A review of the project's records found that the images were joined even where the site that had left was whole. So were the lanes of a survivor's disk that had gone back, and the preview was then silent about the order.
The manager now judges whether each site's images are of one moment. If only the other site's are, it previews those and, once the witness has refused the named site and the operator has accepted an older image, promotes those. The witness's rules and the wire are unchanged.
It costs the survivor's writes since the split, which become diverged data. `--keep-newest-images` gives the earlier result.

| Option | Why not |
|---|---|
| Refuse, and name the other site | A script that follows the runbook would leave the group down. |
| A further flag where no whole image exists | The same, and there is nothing else to choose. `--accept-older-image` is documented as that consent. |
| Roll back to a common snapshot in the same command | A rollback needs a group that serves. Hosts could use the joined images first, and their acknowledged writes would then be undone. It needs a hold that outlives the manager, which is the fix left to try. The preview names the snapshot. |

The manager goes by the witness's last report. If a disk fails between that and the order, the witness may still join images.

`a_survivor_that_has_lost_a_shard_goes_on_from_the_whole_image_of_the_other_site` tests it. Five scenarios of the promise check are no longer excused, and the other two only if the preview called the images unordered.

**Review of taking the other site's image.** An independent review promoted a site during a cut, and was left with the image of the site that it could not reach. The tests also showed consent asked for where the named site merely had no image of its own.
It is now taken only if it has every shard, and a copy at the named site reaches it.
