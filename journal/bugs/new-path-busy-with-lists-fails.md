# A path that was busy with a resync's lists was judged to have failed

**How it showed.** In an independent review of [H1](H1-link-passes-only-heartbeats.md), in a test of one connection. The path carried chunks of trimmed ranges at three times the least rate that it must, and failed within seconds.
The parts of a large dirty map would do the same. Every group that the two nodes share is then split. This needs a path of a few Mbit/s, and it was not staged with whole nodes.

**Cause.** A message counted as its volumes' data and 512 bytes. These messages have no data, and may be hundreds of KiB long.

**Fix.** A resync's message counts as at least its encoded length.

**Test.** `a_path_that_is_busy_with_lists_of_ranges_has_not_failed`.

**Cost.** The receiver works out that length for each such message.

**Review.** An independent review found nothing. The length is worked out only for a message that is valid, and the test fails without the fix. The length is that before compression, so a path can be credited with more than it has carried, as it can for data.
