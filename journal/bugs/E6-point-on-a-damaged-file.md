# `backup update` confirmed a point that could not be restored

**How it showed.** An independent test of backups damaged a file, saw `verify` fail, and ran `update`, which built an increment on that file and exited with 0. It did the same when a finished file of an interrupted point had been removed.

**Cause.** Nothing remembered what `verify` had found. A resumed update trusted its index for the images that it had finished.

**Fix.** One test, `Folder::is_sound`, decides whether a chain may be built on, and the new point must pass it before it is confirmed. The one reader of images notes any damage beside the file, so `verify`, `restore` and `prune` all do.
A resumed update reads back what it has, and copies again whatever fails.

| Option | Verdict |
|---|---|
| An empty file beside the image | Taken. A reader needs no lock for it, and the format stays. |
| A field in `backup.json` | `verify` would have to wait for an update, which can take hours. |
| Read the whole chain in each update | An hourly update of 60 TB would never end. |

**Tests.** `no_point_is_built_on_damage_that_any_command_has_found`, `an_update_that_goes_on_first_checks_what_it_has_copied`.

**Cost.** A resumed update reads the unfinished point's files once. Rot that no command has met is still unknown to an update.
