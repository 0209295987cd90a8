# Flushes kept failing after a host was attached again

**How it showed.** In an independent test of grants, an old catalog forgot an attachment, and one read failed. After `volume attach` the connection read again, but every flush got `EIO`.

**Cause.** The NBD server remembered the refusal of any request for its flushes, and only a successful write ended that.

**Fix.** It remembers only a write's. [The shard judges](G5-a-fenced-guest-can-flush.md) the rest.

**Test.** `flushes_fail_after_a_write_has_been_fenced_but_not_after_a_read`.
