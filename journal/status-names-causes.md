# Why `status` names causes, and not groups

**Problem.** A cut link changes every group at once. `status` listed the 30 worst, each with "b-node-0 is not current",
and its sum came last. Nothing said that the link was the cause, or what to do.

**Options.** Reasoned, not measured.
- *The worst groups first*, as before. With one cause all rows are alike, and a second cause can be pushed off the screen.
- *The manager writes the advice.* Other clients would get it too, but the words name commands, which are the client's.
- *The manager says why each copy is out, and the client sorts groups by cause.* **Chosen.** Each cause is named once,
  with a count and an example, and rows of groups get what is left of the screen. The price is that the client fetches
  every group: with 12,000 of them `status` took 0.16, 0.17 and 0.20 s on a busy machine. The sorting has since moved
  to `api`, so that the console gives the same advice.

**Wrong guesses.** The first showed in a lab, and the others on reading its advice for a site that was out of sight.
- *A group that waits for a node, while the other site is behind, has lost its survivor.* 1.5 s into a split of 3,000
  groups, this offered a promotion for 99 whose reports were merely out of step. It is now offered only if the awaited node
  is silent or stalled, and the witness does not hear it either.
- *A silent site is a lost site*, so its hosts may be started at the other. If only the manager has lost it, the same guest
  would run twice. The advice now looks at whether the site's copies are still members.
- *No reports means no service.* With the manager's site cut off, I/O goes on. That is now `UNKNOWN`, not `DOWN`.

**Confirmation.** Scripts must work unchanged, so only a terminal is asked. `group promote` and `lab wipe` never ask,
because a script that is started from a terminal inherits it, and these two are part of the stable interface.

**`doctor`** could have probed, by pinging and by syncing a file of its own. It reads the heartbeats and the journal's
syncs instead: they take the paths that writes take, and cost nothing. In return it cannot judge a link that no group uses yet.
