# A restart of the manager made `status` OK while a volume's only gateway at one site was down

**How it showed.** In an independent review of [S7](S7-false-alarms.md), with real processes. A volume was attached to one gateway at each site. One of them died, and the manager restarted. Another gateway of that site reported,
so health was OK and `doctor` passed, although the loss of the other site would have stopped the volume's hosts.

**Cause.** A manager knew only the gateways that had called it. It took any other name for a host with a certificate.

**Fix.** The catalog keeps the name and site of each gateway that has called and that some volume is attached to. One that this manager has not heard is listed as silent, and counts for its own site only.
It is forgotten once nothing is attached to it, which is how a gateway is retired.

**Test.** `a_gateway_with_attachments_is_remembered_until_they_are_gone`.

**Cost.** The catalog and its backups have one more record. Each reconciliation looks at every attachment.

**What remains.** A gateway with no attachments is still forgotten at a restart, even if it serves unattached volumes; the site's other gateways need not serve those. Nor is [one that was never heard](new-status-ok-where-doctor-failed.md) known.

**Review.** An independent review only read this. A retired gateway stops failing `doctor` once its volumes are detached or deleted, and the manager that last heard it has restarted.
