# X6: A stranger, a viewer, a host, a gateway or a removed node could make a process take gigabytes

**How it showed.** Unfinished headers on 2,000 connections took a witness to 1 GiB through its metrics port. At the manager, a viewer's long body, a gateway's histogram, one call of a removed node and a host's idle connections each took between 1 and 4 GiB.

**Cause.** The HTTP servers had hyper's default of 400 KB for headers, one limit of 256 MiB for every body, and no limit on an authenticated caller's connections. A removed node was refused only after its body had been decoded.

**Fix.** Headers may have 8 KiB at a metrics port and 16 KiB at the manager. The manager keeps 128 connections for each identity but an admin's, and closes the oldest (`crates/roles/manager/src/http/tls.rs`).
A viewer's body may have 4 KiB. A removed node is refused before its body is read. A node, gateway or witness has two bodies read at a time, each of at most 64 MiB and within 8 s, and each is decoded within 128 MiB of
memory. A histogram with too many buckets is refused.

**Test.** `long_headers_are_refused` in `crates/common/metrics/src/listener.rs`, and the tests of bodies, memory and connections in `crates/roles/manager/tests/manager/hostile.rs`.

**Cost.** More than 128 viewers at once need more than one certificate.

**What remains.** A stolen credential of a node, gateway or witness can still cost the manager several hundred MiB, since an honest report of 100,000 groups is that large once decoded.

**Review.** An independent review repeated the attacks of a stranger, a gateway, a host and a removed node. No process took more than 114 MiB.
