# Pinning the formats, and opening what 0.3 stored

**Problem.** The formats were derived from about 130 working types, and no test noticed a change. `FORMAT` seeded the checksums of checkpoints,
so raising it would have quarantined every node's data at once. Witnesses and gateways took a value that they could not decode for an empty one.

## Pins and conversions
| Option | Verdict |
|---|---|
| A sample value of each variant | Many types are private, and a new variant goes unnoticed. |
| A frozen copy of all 130 types | Each change needs a `From` for every type around it. |
| Trace each type's `Deserialize` into a schema, and walk old bytes by the old schema | Chosen. A change costs one line, or a copy of the one type. The same schemas show that the conversions cover every change. |

A schema has one field to a line, so that parallel changes merge. A schema does not cover what is encoded by hand, such as the journal's headers
and the index's pages. The fixtures cover those.

## Format 13
Each value's checksum covers its format. So there is no migration to interrupt: a witness's record or a gateway's file is converted whenever it is read.
A node reads everything, raises the marker so that 0.3 keeps out, and then saves the checkpoint with which every recovery ends.
The tests stop that at every disk operation of three folders, by a kill and by two kinds of power loss.

The next 16 formats are tried when a checksum fails, so a later release's value is not taken for damage. With a 32-bit checksum, one damaged value in 270 million
stops its process instead of being ignored. The witness now reads its records from a copy in memory, because redb writes to any file that it opens.

## The verdicts of 0.3
Members stop at different points of one log, so an old entry must get its old verdict. That takes 0.3's rules for sessions, about 1,100 frozen lines.

To check them, 0.3's simulator saved each disk at each restart of 350 seeds, before and after its own recovery (`fixtures/0.3/simulated.patch`).
Today's code must make the same state and images of both. Of 1,284 pairs, none differed in a log or an image, but 5 differed in the wanted fences.
The lists of barred clients were merged by union, while 0.3 kept only that of the latest takeover. A guest that had migrated there and back would have been barred at both sites.
The lists now carry the takeover's number, and all 1,284 agree. The fixture keeps 103 pairs, with those 5.

A gateway's `sessions-2` is no longer read. It served to fence a client that the log had missed. The log now remembers 0.3's last writer instead,
and refuses a process from before the upgrade at every other gateway.

## Wrong guess
A renamed field seemed harmless, as it is in postcard. But the catalog is JSON, and holds a `View` while a copy is out. After `promotions` became `era`,
the manager refused the catalog of the lab in mid-resync, and of that lab alone. The catalog's types are now pinned with their names.
