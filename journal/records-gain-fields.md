# Records gain fields

Up to version 19 a struct could never change, since postcard writes fields by position. So values hid in other fields, and losses came from facts that nobody could store.

## One set of types, two encodings
A new field is marked `since_20`. At its default it takes no bytes in postcard, so version 19 has exactly the bytes of 0.4.1. With any other value postcard fails, and the whole message or record is written as MessagePack with names.
The write path thus pays one comparison for each message that it decodes, and no encoder has to know the version.

| Not chosen | Why not |
|---|---|
| Protobuf | Every type would be written twice, with a conversion between the two. |
| A frozen copy of each type for version 19 | The same, for every type that holds a changed one. |
| MessagePack with structs as arrays | It is shorter, but a field could never be moved or removed. |
| Numbers as tags | Serde has none, so it would take a serializer of our own. |
| Skipping unknown fields | A member that skipped one would reach another verdict, in silence. Refusing them also bounds the depth of a value. |
| Tagging every message between nodes and witnesses at version 20 | A failover waits for those, for thousands of groups at once. They are tagged once they use a new field. |

The sync and the checkpoints are always tagged at version 20, so that the encoding is in daily use.

## What it costs
Each figure is the best of seven, in the dev profile on a machine with more than two runnable threads to a core. The data was made up, with random ids and otherwise equal items, so it compresses better than real data will.

| Value | Compact | With names | Compressed | Encoding, ms | Decoding, ms |
|---|---|---|---|---|---|
| A full report of 12,000 copies | 1.6 MB | 12.2 MB | 0.45 MB | 21, then 57 | 28, then 94 |
| A checkpoint of 12,000 groups with one volume each | 4.0 MB | 31.4 MB | 1.2 MB | 68, then 315 | 139, then 536 |
| A checkpoint of 12 groups with 1,000 volumes each | 1.6 MB | 10.8 MB | 0.70 MB | 68, then 65 | 170, then 104 |

The compact times of the last row are noise, and show how far the others can be trusted. A report is full only after a restart, and a checkpoint is encoded on its own thread.

The first form had no compression. Names make a value seven times longer, so the report of 100,000 groups would have passed the manager's limit of 64 MiB.
And one new field in one entry tags a log's whole tail, whose 131,072 entries could then have passed the limit of a record.

## The floor is version 19
A folder of 0.4.0 does not show whether every process has been stopped, or only this one. Its process therefore touches nothing until a manager has answered.

| Not chosen | Why not |
|---|---|
| A flag that says "all are stopped" | An upgrade with one stop would need a step that earlier ones did not. |
| Start at version 19, and let the hellos fail | An unfinalised 0.4.1 would agree on 19, and its first new record would end the way back. |

The price is that such a deployment needs its manager for that one start. The manager in turn waits for nodes on the new release, so that upgrading it alone changes nothing.
A deployment from 0.3 now stays at 19 too, since finalising has checks that it must not skip.

## What was surprising
Without `--upgrade`, the simulator never told its nodes a version. Their logs ran by the rules of version 17, and their resyncs by those of 18. They now start at the newest.
