# One cap, many nodes

**Problem.** The operator caps a direction of the link, but each node paces itself, and must go on
without the manager. The options were only reasoned about.

- *Every node gets cap / nodes.* Never too much, but one sender among 50 nodes gets 2% of the cap.
- *Senders share it, and the rest get nothing.* Exact, but a resync that begins while the manager is
  down never moves.
- *Senders share it, and the rest get cap / nodes* (chosen). A node that starts sending is heard of
  within one report. Until then, or while the manager is down, the total stays below twice the cap.

Shares are equal, whatever the groups' priorities. Starving a node from the manager would order groups
across nodes, but would leave it starved if the manager then died.
