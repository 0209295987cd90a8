# L22: A group with crossed shards is half on each side

**How it showed.** After two nodes had failed, each site held a different shard. After a cut, both sites acknowledged writes for up to 0.78 s. And when one site was then lost, the other's only image held write B without an earlier write A.

**Cause.** Each site wrote its own shard on a lease from the other, which outlives a cut. And writes go on while the group is crossed, so each site's current shard moves ahead of its old image of the other shard.

**Fix.** A write to a crossed group now waits for a [lease check](L13-paused-machine-reads-stale.md) that began after it arrived, so neither site takes a write that is issued after a cut. `64be1f4` had the same rule.

**Test.** The simulator's P5 allowed 1 s after a cut, and now allows nothing. It catches the planted bug `WriteCrossedOnLease`.

**Cost.** A write to a crossed group takes one or two round trips over the link longer.

**What remains.** The second cause is not fixed. If a site is lost while the group is crossed, the other site's image mixes two moments. Its promotion says so, and needs `--accept-older-image`. The only cure is to refuse writes while the group is crossed.

**Review.** An independent review read the fix and reran the script for the first cause, and found nothing more.
