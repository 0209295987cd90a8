# Joining with a token

Four nodes took 10 credentials, 8 files and 30 commands, and adding one meant editing every other file. Now each machine takes one command.
No option below was timed: none is on the path of I/O.

| Question | Chosen | Not chosen |
|---|---|---|
| What a token is | The manager's address and a whole credential with the role `joiner`. The manager's TLS admits nobody new, expiry is the certificate's, and nothing is stored. It is about 1,300 characters long, and cannot be withdrawn. | A short secret and the authority's hash, as in k3s. That needs anonymous clients at the manager, a verifier that pins, and a table of tokens that a restored catalog would revive. |
| Where the authority's key is | A file at the manager. | The catalog, where every backup and member of etcd would hold it. |
| Where addresses are | In the manager's memory and each process's cache. Each node repeats its own. | The catalog. An old one would bring back old addresses, and it would be a change of format. |
| Ids | Random. Among 1,000 nodes that a catalog has forgotten, a new one collides once in four million joins. | A counter, which a lost catalog starts again. Two nodes with one id can serve stale data. |
| When a node enters the catalog | When it first announces itself. A join that fails leaves nothing, and a lost catalog refills. | At enrolment, which needs a way to take back a name. |
| How a process takes up news | A thread rewrites the files that the process already reads again. | New orders in the sync protocol. |

Renewal nearly removed the one remedy for a stolen credential: a thief would have followed a rotation like anybody else.
So a process renews only under the authority that signed it, and crossing to the next takes a token.

The list of witnesses stays in each node's file. A node's rules differ with one witness and with several, so a list that changed by itself would need an argument for safety.

One gap remains. A gateway that joins while a node cannot reach a manager that has restarted does not learn that node's address until it can.
