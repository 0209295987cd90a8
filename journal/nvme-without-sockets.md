# NVMe/TCP without sockets

## The problem
Only QEMU can use twinsite safely, and NVMe/TCP is to give any Linux host multipath and reservations. The log's rule for late writes is not built, and without it Linux loses acknowledged writes.
So `crates/io/nvme` has the protocol alone, and no gateway listens for it. The specifications were not to hand. Each layout was compared with the headers and the host of Linux 6.12, and then tried against Linux.

## Decisions
- **No I/O and no clock,** unlike `nbd`, which owns its sockets. NBD has to probe the kernel to learn whether a host is there. In NVMe the answer to an R2T shows that. So the crate's tests need no thread and take 0.1 s.
- **A `Subsystem` owns its queues and controllers.** One state machine for each socket would have left the hard parts to the daemon: ids, which I/O queue may join which controller, and what ends with what.
- **A socket moves to its lane before it has proved its secret.** The answer to Connect names the controller, which only the lane can make. Proving first, on the main thread, would need a second hop.
  So a queue changes nothing until it is proven, does not count against its host's 32 controllers, and gives way to newer callers once there are 64.
- **A controller has one I/O queue in its life.** The rule for late writes tells paths by their controllers. A second queue would let a retry pass for the path of the write that it replaces.
- **A command that fails while its payload is on the way is answered after the last piece.** An earlier answer would let the host reuse its id while data for it still arrives.
- **A keep-alive of zero is refused,** except for discovery, since nothing else would end the controller of a dead host.
- **DH-HMAC-CHAP has no Diffie-Hellman group.** Linux always offers the null group. The price is that a recorded exchange allows guesses at the secret, so secrets must be generated. It is mutual if the host asks.
- **The derives come from `zerocopy-derive` itself.** The feature `derive` of `zerocopy` would also reach `rand`'s copy of it, and so rebuild most of the workspace.
- Linux sends a whole page for a deallocation, however few its ranges. Demanding the exact length would have failed every `fstrim`. Its source showed that before any guest did.

## What was tried
| Host | What | Result |
|---|---|---|
| Linux 6.1, nvme-cli 2.3, in CI | Discovery, two paths with and without digests, verified `dd`, a change of ANA state, a discard, a preemption, a namespace that appears, grows and goes | Passes |
| Linux 6.12 and 7.3, nvme-cli 2.13, by hand | The same with 42 portals, all six log pages, ext4 and `fstrim`, and a reset | No error |
| | Secrets with each of the four transforms, one way and mutual; a second authentication; wrong and missing secrets | Only the right ones connect |
| | fio with verification, round-robin, while one path became inaccessible and the other's controller was ended | No error |
| The crate's initiator, against `nvmet` of Linux 7.3, by hand | Discovery, digests, mutual secrets, verified writes, a reservation and its report | No error, after the two changes below |

That target authenticates only the admin queue, so the initiator no longer demands a proof on the other. It also refuses a host that offers no group but the null one, even if it is set to that group:
its search stops at the first group that *differs*. So the run used a copy of the initiator that offered a second group, which it could not have used. The real one cannot prove a secret to `nvmet`.

The guests are emulated, so none of this says anything about speed. The story of bad callers in `tests/target/hostile.rs` is both a property test and the fuzz target. It has not yet run under libFuzzer.

[serving-nvme](serving-nvme.md) says how the gateways came to serve it. A keep-alive of zero is accepted since then.
