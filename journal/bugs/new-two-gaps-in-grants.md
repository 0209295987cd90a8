# A lock outlived its process, and a detached host could use a claim

An independent test of grants suspected both from reading the code.

| | Cause | Fix | Test |
|---|---|---|---|
| A process that ended while its site did not serve kept its lock. | The gateway tried only once to tell the log. | It keeps the process's record until it has. That costs one more entry for each volume that a process has used. | `the_lock_of_a_process_that_ends_while_its_site_does_not_serve_ends_too` |
| A detached host could leave its certificate out, and write by a name that it had claimed and not yet used. | Only the claim was checked for a certificate. | From version 19, so is the first use of a claimed name. | `after_a_detachment_a_host_without_a_certificate_may_show_only_a_grant_that_is_its_own` |

A client with a claimed name that ends during an outage still keeps its lock, until the next claim or release.
