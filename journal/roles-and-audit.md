# Roles and the audit trail

## The problem
Nine cuts of 3,000 groups pushed a purge out of `events`, since all kinds shared one ring. An export of every key, and a refusal, were recorded nowhere, since each handler recorded for itself. There was no role between viewer and admin.

## The trail
One layer around all routes checks the permission, gives a command its id and records the outcome, so a new route cannot forget. Settling reads the same entries.

| Where to keep it | Verdict |
|---|---|
| A file on the manager's machine | It does not follow a failover. |
| A new kind of record in the catalog | 0.4.1 could not load it, so nothing would be recorded until an upgrade is finalised. |
| **Events with one more field, and a limit for each class** | Chosen. 0.4.1 drops the field and shows the message. |

Denials and void commands are separate classes, or a viewer could push out the record that a command was void. They are saved in batches, so a flood costs few commits.
Denials were first shown in `events` too. A flood then hides its forty rows, so they are only in `audit` and the log. `audit` lists only saved entries, since a successor may reuse the numbers of the others.

## Roles
The limit is in the certificate, within the URI that states the role. In a field of its own, 0.4.1 would ignore it and see a viewer of everything. In the catalog, a restored or lost one would change what a credential may do.

Each row of the table of routes names a right, and where the request names its groups. The layer refuses a limited caller whose groups it cannot make out, since serde also takes a struct as an array.
Names can change their meaning between that check and the commit, and `group delete` purges without saying so. So each commit is checked too: it may touch only groups within reach, and only an admin's may order a purge.

## Revocation
It is by name, and not by serial number, since processes renew their certificates and a rotation issues them all anew. The price is that a name can never be used again.
The names travel with the signed list of removed nodes, which every process already saves and shows to each manager. They are checked in the one TLS verifier, and by the check that already closes connections after a rotation, so no role needs code of its own but for hosts' open connections.
A removal can be undone, so a manager adopts one only if several processes agree. A revocation cannot, so one list with a manager's signature is enough.
