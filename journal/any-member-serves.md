# Any member takes requests

## The problem
Only a site's lead took requests, and the lead was fixed by the configuration. So one fault stopped a site beside a healthy copy: the lead's disk was
nearly full, or one gateway could not reach the lead of a group set to `--when-stale refuse`. Both were reproduced on a lab, where no write succeeded for 13 s.

## Options
- **Have the witness choose another lead.** It must then hear gateways' complaints, which may contradict one another, and each change stalls the group. Not built.
- **Have the second copy send writes straight to the sequencer.** It would get the number from the sequencer and the neighbouring entries from its lead, on two connections with no order between them. Not built.
- **Let every member serve, and send writes up the tree that entries come down (chosen).** The second copy forwards to its lead, which forwards to the sequencer. The payload still crosses the link once.

Every member already held leases from all the others, and every acknowledged write, so reads needed no change. A copy now tells gateways how much it should be preferred: the lead first, then its
sibling, and last a copy that is nearly full. Nothing has to be decided for the group, and each gateway makes its own choice.

A nearly full copy still receives the writes that enter through other nodes, as it always did from the other site. If it fills up, it drops out, and the group goes on degraded.
