# X7, the files: exported data and the groups' keys could be read by every user

**How it showed.** Under the usual umask of 022, a node's diverged data, an export of it, the manager's catalog and the files with the groups' keys all had the mode 0644.

**Cause.** Only the store's files and the credentials were created with a mode of their own. The package's `UMask` hid the rest, but not an export, nor a process under another supervisor.

**Fix.** Every file in a role's folder, and every file of an export, is created with the mode 0600. A role's folder, the folders within it and those of an export are created with 0700.
A folder that the operator has made keeps its mode.

**Test.** `each_keeps_its_folder_and_its_files_from_other_users` in `tests/roles.rs`, and `only_the_owner_may_read_what_is_written` in the `extents` crate.

**Cost.** A backup tool that runs as another user now needs to be given access.

**Review.** An independent review went through the calls by which the roles and the commands create a file, and found none that leaves data or a key readable by others.
