# Counting on the write path

**Problem.** Operators need latency histograms, the round trip and sync latency, both in Prometheus and at the manager.
The thread that would measure them is the one whose microseconds decide the p99.

**Where the counts live.** Only the chosen way was built.
- *The Prometheus client's own histograms.* The scraper and the I/O thread would share each one, and the manager would
  need a second copy.
- *Relaxed atomics.* No lock, but a second type for the snapshot, and counts that disagree with each other.
- *Plain counters, with a copy posted four times a second* (chosen). One struct serves the count, the scrape and the
  report. The post is a `try_lock`, so a scraper cannot hold up I/O, and its age is the liveness check for nothing.
  The price is that metrics lag by 250 ms.

Recording a duration takes 2.4 ns, and reading the clock 24 ns, so the clock is what to save. A request ends at its
turn's reading. It starts at one reading shared by all requests that arrive between two turns. A sync is timed between
two turns' readings, once for each turn, and so includes the hand-over to the journal's thread and back. That is what
a write waits for, and the storage crate needs to know nothing of it. No difference in write latency was looked for.

An idle node with 12,000 groups, in a development build on a busy machine, took 0.7% and 1.4% of a core unscraped, and
1.4% twice when scraped every second. With three nodes to a site it took up to 1.55%.

**The round trip.** TCP's estimate is free, but ends at the first proxy, and the lab's link is one. Beats already echo
the peer's clock, though up to 100 ms late, so a beat now says how long it kept the echo. It includes both machines'
turns: a 1.5 ms link read 2.1 to 2.5 ms on that busy machine.

**Labels.** One per peer would be 250,000 series among 500 nodes, so peers are summed by site. Histograms have four
buckets to a doubling for the console's p99, and are joined to two for Prometheus. A node has 54 series, and a gateway 97.

**Wrong guess.** That a node which is dialled in vain means trouble on the link. Where few groups are spread over many
nodes, one dead node can be the only thing that anybody dials. The console now excuses as many as are known to have
failed. The alert cannot, and says so.
