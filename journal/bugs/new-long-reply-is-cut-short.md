# New: a command that had taken effect reported no answer from the manager

**How it showed.** An independent tester of the operator's tools ran `node undrain` with 1,034 nodes and no fault. About one call in five said that the manager had not answered, although it had made the change. `node drain` and `rebalance` did the same.

**Cause.** The client sent the body `null` with commands that have no arguments, and the manager never read it. A connection that is closed with unread bytes is reset, which cut a long reply short.

**Fix.** The client sends those commands with an empty body.

**Test.** `a_command_without_arguments_sends_no_body`.

**Cost.** None is known.

**What remains.** Another client of the API that sends a body with such a command can still lose the reply.
