# New: requests waited for seconds at a replica that had closed its route

**How it showed.** As soon as the simulator ran the gateway's admission, 5 of 250 seeds of `slowness` stalled the winning site for 2.2 to 2.9 s, more than 10 s after the link had begun to trickle.

**Cause.** While its own site's replica changed its view, the gateway turned to the other site's. That one closed its route within a second, but the requests stayed in the slow path, and were turned away one by one or failed after 9 s.
Meanwhile they filled their flow's in-flight limit, so new requests waited too. Release 0.3 had the same code.

**Fix.** Once a replica has closed its route and another is open, what is in flight to it is sent again, as after a lost connection. If none is open it stays, because an answer may still come.

**Test.** `a_write_does_not_wait_for_a_replica_that_has_closed_its_route`. None of 1,000 seeds of `slowness` fails, with the limits unchanged.

**Cost.** A write may cross the network twice. The log applies it once.
