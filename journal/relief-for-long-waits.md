# A relief for long waits, which did not ship

**The problem.** Offered twice and five times its limit, a deployment should carry 90% of its best, and fail no request while the queue can be carried in time.

## What is carried
These are from the runs in [a-steady-path](a-steady-path.md), after its first three changes, one each. The best is the most that was carried at any rate.

| Volumes | Best | Offered 600,000 | Offered 1,500,000 |
|---|---|---|---|
| 12,000 | 222,000 | 202,000, or 91%, with 765 errors | 128,000, or 58%, with 43,187 errors |
| 3,000 | 316,000 | 257,000, or 81%, with none | Not run |

Neither queue on 12,000 volumes could have been carried in time. A write cost the product the same at 600,000 there, and 15% more on 3,000 volumes.
The generator took 6 cores at the best rate, 9 at 600,000 and 13 at 1,500,000, where the nodes had only 4 each and the machine was full. So at that rate this measures the generator as much as the product.

## Who fails first
Groups with a backlog get equal shares, but the busiest makes 40% of a lane's requests. So its wait is longer than it would be if all were served in order.
A model had 75 groups behind one gateway's admission and one queue, with no router. Requests fail after 8 s.

| Usual load | Surge | Longest wait in order, s | With equal shares | With the relief |
|---|---|---|---|---|
| None | Twice the limit for 6 s | 6.0 | 7.1 | 7.1 |
| None | Five times for 1.5 s | 6.0 | 5.8 | 5.8 |
| 60% | Twice for 5 s | 5.0 | 7.6 | 7.6 |
| 60% | Five times for 1.25 s | 5.0 | 7.2 | 7.1 |
| 80% | Twice for 5 s | 5.0 | **9.4** | **9.4** |

The last two columns leave out the time after admission, which was about 1 s.

The relief gave the groups that had waited for over 2 s another 32 KiB for each waiting group, by the square of their waits. It is the commit "Let groups that have waited for seconds share a relief", and the model is in the next.

**It gained nothing, because the allowance is not what limits a group there.** With 75 groups the shared queue was about 1 s long, where their allowances make 24 ms.
Probably a drain, which leaves each group a sixteenth of its limit, no longer empties the queue, so that each takes the others' queue for its path. On real processes the router's window then binds, at 150 ms, and its round robin gives the equal shares.
