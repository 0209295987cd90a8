# After an adoption, Linux writes into other volumes

**Found by** an independent test of suspected losses, at `342a106d`.

**How it showed.** `catalog adopt` ran while no gateway was heard, and gave the namespaces other ids. A gateway with an empty folder later served those, and Linux's writes went to other volumes.

**Cause.** Only the catalog and the gateways had the ids, and the manager numbered volumes although it had heard no gateway.

**Fix.** A volume's id is in its fence policy, which its log keeps. The manager numbers a volume only once its shard has confirmed it and a gateway has answered. The ids of earlier releases enter the logs when the upgrade is finalised.
An id could not be derived from the volume's own, since Linux takes time for every id below the highest.

**Test.** `volumes_that_are_adopted_while_no_gateway_is_heard_keep_their_namespaces`.

**Cost.** Finalising sends each group one more layout.
