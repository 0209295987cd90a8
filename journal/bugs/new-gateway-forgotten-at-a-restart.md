# A restart of the manager made `status` OK while a volume's only gateway at one site was down

**How it showed.** In an independent review of [S7](S7-false-alarms.md), with real processes. A volume was attached to one gateway at each site. One of them died, and the manager restarted. Another gateway of that site reported,
so health was OK and `doctor` passed, although the loss of the other site would have stopped the volume's hosts.

**Cause.** A manager knew only the gateways that had called it. It took any other name for a host with a certificate.

**Fix.** The catalog keeps the name and site of each gateway that has called. One that this manager has not heard is listed as silent, and counts for its own site only.
At first it kept only those with attachments, but a gateway may serve unattached volumes that the site's others do not. Only `catalog forget-gateway` now retires one, once it is silent and has no attachments.

**Test.** `a_gateway_with_attachments_is_remembered_until_it_is_retired` and `a_gateway_without_attachments_is_remembered_until_it_is_retired`.

**Cost.** The catalog and its backups have one more record. There is one more command, which must be repeated if an older backup is restored.

**What remains.** A gateway [that was never heard](new-status-ok-where-doctor-failed.md) is not known.

**Review.** An independent review only read the first fix. Another read the second. A name comes from a certificate, so a thief can add no other, and a gateway that is missed holds up no command.
