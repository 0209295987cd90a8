# An admission names the fence that it lifts

**The problem.** A registered host reconnects by itself, so only the operator can say that its caches are gone. In `342a106d` any admission with a newer serial said that, and the manager made one up wherever a pair lacked one.
Eleven scripts showed a stale host writing, or a sound one shut out ([Z101](bugs/Z101-unrelated-command-ends-a-fence.md), [Z106](bugs/Z106-two-machines-write-as-one-host.md), [Z108](bugs/Z108-restored-catalog-ends-a-fence.md) and [G110](bugs/G110-new-gateway-never-serves-a-host.md)).

**The options.** Only the last was built, so the sizes are estimates.

| Option | For | Against |
|---|---|---|
| Keep the serials, and recover them from the gateways | It needs no new rule in the log. | An old admission still strands a host, and an unused one still ends a later fence. |
| Put every admission into the volume's fence policy | A restore recovers them from the logs. | A set of 256 hosts on 1,000 volumes would add about 8 MB to each layout and report. An attachment would need its group to serve. |
| Treat a new registration as a detachment and an attachment | It works at version 20. | A detachment forgets the host's record, so a new secret would end a fence. |
| The gateway carries the admission, which names the last fence that the manager had heard of | An admission is harmless however old it is, so nothing depends on recovering it. | A fence between `volume attach` and the host's next connection needs another `volume attach`. |

The policy has only what must hold at a gateway that has heard nothing: the oldest registration that may connect, and that only for hosts that have been registered anew.

**Wrong guesses.**
- The serial looked unnecessary once the admission named a fence. But a host that has been outrun has met no fence, and neither has a machine with another host id. The serial stays, so that one `volume attach` gives at most one grant.
- To date a fence by the entry at which the host's record noticed it would have voided an admission that was made in between. The record takes the seat's own floor instead.
- To demand `volume attach` for every change of machine would have broken the replacement of a machine by `hosts register`. A machine that has never had the grant has no old caches, so the record remembers the last eight that have.
- The host id looked like a fact about a machine. The test with a real guest then failed: Linux 6.1 without `/etc/nvme/hostid` shows each controller another. Such a machine is known by its address.

**What stays.** Two machines behind one address pass for one if each opens its first path at another gateway before either has opened a second or has written.
A promoted log may never have heard of a host. If the catalog has lost that attachment too, a set that pairs the two again admits the host, as it would any new one.
