# A host that trimmed without end could keep its group on one site for good

**How it showed.** By reading, in an independent review of the [validation of messages](X2-node-destroys-other-groups.md), and then in a test that starts near the limit. It takes about a billion trims of 4 GiB while a shard is on one site.

**Cause.** A trim counts towards the bytes at risk with its whole length, and a count of 2^62 or more is invalid. The survivor would have dropped its own reports of progress, and every seal, since those hold the count.
No copy could then have been admitted, and only an admission resets the count.

**Fix.** The count stops at the highest valid value.

**Test.** `no_number_of_trims_makes_the_count_invalid`.

**Cost.** None.

**Review.** An independent review found nothing. The witness's sum over shards and the manager's sum over groups both saturate. The test fails without the fix.
