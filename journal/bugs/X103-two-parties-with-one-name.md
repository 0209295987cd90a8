# A gateway joins under a host's name, and a credential takes the witness's

**Found by** an independent test of the guards, on `342a106d`.

**How it showed.** `join --gateway` was accepted under the name of a registered host. Any client of that gateway's socket then read and overwrote the host's volumes. `credential issue witness` was accepted too, and to revoke that admin shut out the witness.

**Cause.** `join`, `credential issue` and `hosts register` each had a test of their own for a free name, and each looked at other records.

**Fix.** They share `rules::parties`, which looks at the authority's folder, the registrations, the revocations, and every process that the manager has heard or its catalog names. One command at a time holds the turn from that test until it has taken its name. `init` also records the witness's name, since the manager may not have heard it yet.

**Test.** `no_two_parties_get_one_name`.

**Cost.** A new NVMe host cannot have the name of a host's certificate any more. Those that are registered stay.

**What remains.** `twinsite certificates` works without the manager, so it does not know the registered hosts.
