# A moment's wait for a limit began a request's deadline again

**Found by** the simulator.

**How it showed.** A request waited out one outage, a limit held it for 20 ms, and a second outage followed. Its error came after 10.3 s, and could have taken 18.

**Cause.** Only the end of a volume's last hold was kept, and every older request counted from there.

**Fix.** The holds are added up, and a deadline is put off by their sum. What exceeds a second counts twice, so that the failovers which a queue of minutes meets do not add up to an error.

**Tests.** `a_short_hold_does_not_excuse_the_outage_before_it` and `the_failovers_that_a_long_queue_meets_do_not_add_up`.

**Cost.** A limited request now fails if outages or overload keep it for about 8 s longer than its limit does.
