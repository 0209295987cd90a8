# A command went on waiting for a silent manager that another had replaced

**Found by.** A review of the admin client.

**How it showed.** By the code, `wait in-sync` waited out its whole timeout if its manager was paused or lost power. Calls with no timeout, such as `group verify`, `maintenance end` and the bulk commands, never ended.

**Cause.** The client looked for another leader only once its connection had been closed.

**Fix.** With several managers, every call that is unanswered asks them all every 2 s. It ends once another is active in a later term. A read or a wait is repeated there, and a change says that its outcome is unknown.

**Test.** `a_wait_goes_on_at_the_successor_of_a_silent_manager` and `a_change_at_a_silent_manager_ends_and_is_not_repeated`. Both fail without the fix.

**Cost.** A thread for each call. One that is given up lasts until its timeout, or the end of its connection or process.
