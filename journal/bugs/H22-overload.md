# H22: A host that queues more than the link carries in 10 s gets an error or a late answer

**How it showed.** `nbdcopy` failed with `EIO` after 8.2 s on a link of 40 Mb/s, with no fault. And of 192 writes of 1 MiB that were issued at once on a link of 100 Mb/s, the last was answered after 15.7 s.

**Cause.** Such a request cannot both succeed and be answered in 10 s. The gateway fails the requests that it has seen waiting for 8 s, and cannot see those that are still in the host.

**Fix.** None is possible, so the choice stays as it was.

**Test.** `overload_gives_eio`, which is expected to fail. `a_request_that_no_node_answers_fails_within_ten_seconds_of_its_arrival` now holds the gateway's state machine to 10 s on a simulated clock, since the end-to-end tests allow 12.

**Cost.** None.
