# An omitted member could resume its sibling's resync

**How it showed.** An independent review suspected it from the code. No run has shown it.
Two members can hold the same layer id for a fifth copy, because one inherits the other's dirty log. If the source is omitted, its sibling takes over under the same configuration.
The omitted member might wake while it still believes in its own view, resume the layer, and stage old blocks. The sibling would later resume too, and count those blocks as copied.
That needs an outage of the witness, a move, and a pause of a source whose view has omitted another member.

**Cause.** A joiner refuses a source of an older configuration, but an omission changes no configuration. It let a source resume behind another's chunks unless those had lost sectors.

**Fix.** The layer records the source of its last chunk until the configuration changes. No other source may resume from before that chunk.

**Test.** `a_source_does_not_resume_behind_another_of_the_same_configuration` fails without the fix. It tests the joiner's rule alone, and not the whole history.

**Cost.** A sibling that takes over a resync from an omitted member usually has to compare the images, with [what that costs](L2-resync-spreads-loss.md) if it has rotten blocks. The checkpoint has a new field.

**What remains.** An omitted member that wakes can still make the resync begin anew.
