# Grants: the operator's side

**Problem.** A guest that was started twice lost confirmed commits while `status` said OK, and a volume could be deleted under a running guest. With grants the log knows who writes.
The manager has to show that, and to stay off the path by which a guest takes over.

| Question | Choice | Rejected |
|---|---|---|
| What does `volume release` send? | The grants that a report, gathered after the command began, shows in the seats. | A counter, as `unfence` was. Committed late or replayed after a promotion, it would evict a later guest. |
| When is a volume in use? | It is attached, or a gateway that reports after the command began has it open. For a silent gateway, the log's holder counts. | The log alone: it does not know readers, and a holder stays connected there after a gateway's crash. |
| Where does a restore take the access from? | From the backup, unless that says `shared`. A promotion may have given that up, and otherwise a log has it. | Raising the epoch past the backup's, as 0.3 did. With `auto` as the default, an old catalog would then unshare a journal. |
| Which shared volumes does `doctor` warn of? | Those whose access nobody has set. | All: a journal would be a warning for ever. |
| When does the warning of a fenced writer end? | At the next holder, release or setting of the access. | When that writer leaves: a tool that fails exits before anybody looks. |

**What went.** Gateways no longer know a volume's access or size. So `pass_given_up_epochs`, the delayed word of a sharing, the record of growths and the dating of the directory are gone, with their tests.
The catalog no longer saves each takeover.

**Attachments.** The log refuses an attachment that is dated by a detachment which it lacks. `volume attach` and `volume detach` therefore first send it any detachment of that name which only a gateway remembers.
`and_if_it_followed_one_which_only_a_gateway_knows` replaces the expected failure of [that bug](bugs/new-epochs-rest-on-the-clock.md).

**Formats.** Only a volume's fence policy differs from 0.3's. One function converts it for both catalogs and for backups. In etcd the format rises to 5 before any record is rewritten, and records are recognised by their
shape, so an interrupted conversion is finished by the next manager. Backups have format 6. The tests use a backup that 0.3 wrote.

**Cost.** Each report of a gateway lists the ids of its open volumes. While a command waits, gateways now report as often as nodes do. A deletion that is refused first waits 1.5 s for a client that may be leaving.
A name that no gateway has shown counts as a host's, so to detach a misspelt one stops that volume's writers without a certificate over TCP, until a [release](bugs/L9-detached-host-writes-on.md).

## The checks
The scripts and scenarios that stood for a guest by an anonymous TCP client now run twice: as a process of its own on the Unix socket, and with a claimed grant over TCP. Their faults, waits and verdicts are as they were, except:
- Where the old guest is still busy, the new one claims first, as libvirt's hook does. Without that it is refused, which `takeover_comes_after_recovery` tests.
- A fenced guest may be refused in its handshake, and a detached one cannot read. The audit therefore has another client show that the guest's site serves, and then waits until the guest has been answered.
- Detached guests, and those of a deleted volume, now reconnect too. Before, that would have let them in.
- The promotion no longer waits until the manager has heard of the takeover.
- A handshake now waits for the shard, so `host_reconnects` ends its fault while the host is still connecting.

Each of the ten scripts in `checks/guests` shows its harm with `GUESTS=anonymous`, three of them on 0.3.
