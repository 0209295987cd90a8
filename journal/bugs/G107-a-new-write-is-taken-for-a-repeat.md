# A clean restart left a doubt, and a large repeat was refused twice

**Found by** an independent test of guests.

**How it showed.** After a clean restart of its gateway, a guest of libvirt's hook got `EIO` for earlier bytes that it wrote again. And the retry of a refused repeat of 256 KiB or more was refused too.

**Cause.** The gateway's own connection for the guest shared its path, and no front end said that this one had read its replies. So the path never ended. For the second, the log refuses each part once, and the gateway sent no further part after the first refusal.

**Fix.** A connection that is settled at a stop settles those of its path that have never written. The gateway sends every part of a write that has been refused as a repeat. The parts that nobody has overwritten land, which changes nothing.

**Test.** `an_orderly_stop_leaves_no_answered_write_in_doubt`, and `every_part_of_a_repeat_is_sent_although_the_first_has_been_refused`.

**Cost.** The error for a large repeat comes only after all its parts have been judged.
