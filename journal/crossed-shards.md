# One disk lost in each site, in different shards

## The problem
A group with two shards lost shard 0's disk at site a and shard 1's disk at site b. Every acknowledged write was still on a running node, yet the group never served
again, and `group promote` was refused for both sites. The witness kept or promoted only whole sites, and neither site was whole. The manager gives a large group
several shards unasked, so default settings were enough to lose it.

## The trade-off
When shard 0's node at site a fails, shard 1's node there is healthy. There are two things that it can do.

| Shard 1 at site a | If site b is then destroyed | If only shard 1's disk at site b then fails |
|---|---|---|
| Leaves with shard 0 | Site a has one image of the group, in the order of writes (P4) | The writes to shard 1 since then are lost |
| Stays in sync | Site a's shards stand at different moments, which breaks P4 | Nothing is lost |

P4 is a promise, and the exposure is reported, so the first stays the rule. A copy could do both by mirroring into a new layer while it keeps the old image. That needs
snapshots in the store, and is not built.

## What was chosen
A site may hold part of a group whenever that gives up no ordered image.

1. **If neither site is whole, the group goes on with both.** Each shard is served by the site that has it, and hosts are forwarded. Exposure is counted for each shard.
2. **Such a group serves only while the link works.** A shard then needs a lease from one of the group's nodes at the other site, as well as the lease that any survivor needs. At a
   split neither site serves, so P5 holds. The witness chooses such a configuration only if the copies say that they reach the other site. Otherwise two slow answers during a real split
   would cost the group both its sites.
3. **Once a shard's image at the absent site is known to be gone, the other shards return at once.** A node that comes back with an empty disk takes hours to
   rebuild, and the site's other shards used to wait for it, although there was no longer an ordered image to protect.
4. **A promotion takes the other site's image of each shard that the chosen site lacks.** The shards then stand at different moments, so this needs
   `--accept-older-image`. A shard with no image anywhere can start again empty, but only after its volumes have been deleted, so that no volume reads as zeros by surprise.

## What the simulator found
Site b lost shard 0's disk, and came back with shard 1 alone. While shard 0 was being rebuilt, site a lost shard 1's disk. Both shards had a current copy, yet
shard 1 never served again: 83 of 600 seeds of `--scenario availability` failed. Shard 0's copy at site a had no other member to complain of, so it neither connected to the other shard nor said that it
reached site b, and the witness took that for a split. Copies now keep those connections whenever a site holds only part of the group.

The witness also took any report of an empty copy as proof that an image was gone. But a copy that is empty when it joins need not report again until
something changes. One such copy had a slow disk when the link was cut, so its last report still said that it was empty, and the witness admitted the site's other shard alone. That gave up an ordered image
although no disk was lost. It happened in 1 of 8,000 seeds with two shards, two copies a site and moves, and in none of 40,000 default seeds. A report now counts only if it was made under the configuration in force.

A copy that was being moved away lost its seat as soon as such a group went on without it, although it was its site's last image of its shard. When the other
site then failed, there was nothing to promote. The manager now keeps that seat until its site has a member for the shard again.

## What the operator sees
- **No new state.** Such a group is `single-site` or `resyncing`, because its newest writes exist at one site only, and scripts know those names. A field, `needs_both_sites`, tells it apart.
- **The witness reports the images that each site's promotion would take**, where it used to report only the older ones. The preview, the refusal, the event and the advice are all
  made from that one list, so they cannot disagree.
- **The manager names the empty copies, not the shards, that may start again.** With shards, the witness could have chosen an empty copy that had not yet heard of the deletion, and
  that copy would have served the volumes as zeros.
- **The configuration records for good when each shard started again.** A disk that turns up later compares that with its own era, and saves its whole image before it resyncs.
  A mark on the absent copy was the other option, but it is dropped when the copy's seat moves, which is just when an old disk is likely to return.

## What a lab found
At first the lease from across the link replaced the survivor's usual one, from the witness or from the shard's stale copy. But a promotion ends only those two. We cut a shard's only current copy off from both, and promoted
the other site, which is against the runbook but was harmless in 0.2. The copy kept its lease from the other shard's node, so both sites took writes to the same volume. A shard now needs both kinds of lease.

## What remains
Suppose that the second disk fails while the first node is still down, and more than a second after it. Its shard's copy at the other site has then left with its site. The operator
must promote, and loses that shard's writes since the first failure. `status` shows them as at risk all that time. Two copies a site avoid this.

## Writes came to be held
At first such a group took writes. If a whole site was then destroyed, the other site's shards stood at different moments even if its lost node returned, which breaks P4.
The group now [takes writes only if neither site has an ordered image left](bugs/L22-crossed-group.md).
