# A catalog on an old disk withdraws an attachment for a moment

**Found by** an independent test of the operator's tools, at `059b765c`.

**How it showed.** The manager returned on a disk from before an attachment, which both gateways remembered. An NBD guest got `EIO` for 10 to 20 ms. An NVMe host hung for good, or wrote although a promotion had fenced it.

**Cause.** The manager listed the volume as soon as its shard was heard, and regained the attachment a step later. The gateways dropped the attachment and its admission, and the manager made up another.

**Fix.** A listing has the attachments that are being regained. A gateway that remembers any gets no orders until the others have had time to confirm them. [No admission is made up](Z108-restored-catalog-ends-a-fence.md).

**Test.** `a_catalog_on_an_old_disk_takes_no_attachment_from_the_gateways_even_for_a_moment`.

**Cost.** Such a gateway gets its first orders a few seconds later.
