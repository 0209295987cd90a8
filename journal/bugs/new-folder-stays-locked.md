# A folder could stay locked for a moment after it had been let go

**How it showed.** On a busy machine two tests of the embedded catalog failed in one run. Both open a folder again as soon as they have closed it, while other tests start etcd. Their messages
were not kept, and the failure did not come again, so the cause below is inferred.

**Cause.** The lock ended only when its last descriptor was closed, and a child process has all its parent's descriptors until it runs its program.

**Fix.** A folder is unlocked when it is dropped.

**Test.** `a_folder_is_free_once_dropped_although_a_child_process_has_its_descriptor`.

**Cost.** None.

**Review.** An independent review saw the failure in 4 of 24 runs before the fix, each time with "another process is using it", and in none of 30 runs of the catalog's tests after it.
