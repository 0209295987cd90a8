# H21: A gateway kept 128 KiB for every connection that had ever been busy

**How it showed.** With 4,000 idle connections that had each written 240 KiB, a gateway kept 570 MiB, where docs/limits.md allows 384.

**Cause.** A connection's receive buffer doubled as bytes passed through it, however small its requests were, and was kept while the connection was idle.

**Fix.** The buffer's size follows that of the connection's reads, and a connection that has sent no request for a second gives it back.

**Test.** `memory_is_held_only_for_bytes_that_wait` in `crates/io/nbd/src/transmission/inbox.rs`.

**Cost.** A connection with a large buffer sets a timer whenever it waits for a request.

**Review.** An independent review repeated the 4,000 connections. The gateway kept 211 MiB.
