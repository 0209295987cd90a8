# A resync sticks at 130 KiB/s on an idle link

**Found by** an independent test of large volumes, on `342a106d`.

**How it showed.** A guest trimmed during a cut, or wrote text. After the heal the resync took 1% of a link of 100 Mb/s, for as long as another group wrote a little.

**Cause.** The throttle allows for a chunk's own time on the link by the quickest chunk that the path has ever carried. After one that was tiny on the wire, it took a full block's time for a queue, and closed its window for good.

**Options.** These were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Leave out chunks that are small | The throttle does not know what compression makes of one. |
| Forget old minima | The next tiny chunk closes the window again. |
| Use a low quantile of recent round trips | That includes the resync's own queue, so the base would creep up. |
| Pad some probes to a block | It needs a new message, and padding that does not compress. |
| **Learn the allowance while the window is closed** | After 2.1 s at a block or less, two pauses have drained any queue of resync. What the quickest chunk of that time exceeds all its probes by is added to the base, and tiny chunks do not take that back. |

The first version compared that chunk with the base itself. It then took an overload or a longer route for a slow link, and failed the two tests of those.

**Test.** `chunks_that_are_tiny_on_the_wire_do_not_starve_it`.

**Cost.** Such a resync crawls for 2 to 4 s first. The allowance lasts as long as the node's path does.
