# The console asks for a page

**Problem.** A live view of 12,000 groups, from a manager that must keep taking reports, with no build step.

**Who filters.** Five requests each, with 12,000 groups, in a development build on a machine with twice as many
runnable threads as cores:

| | Bytes | Time |
|---|---|---|
| The browser polls `/v1/status` and filters it | 7,440,000 | 72 to 122 ms, for each viewer |
| The manager sends a page of 50 (chosen), taking a new census | 37,000 | 60 to 103 ms |
| The same, for a search within a census's life | 33,000 | 3 to 27 ms |

The first is 60 Mb/s for each viewer. A census is shared for 0.9 s by all consoles and scrapes, and none is taken
while nobody looks. Being watched every second took the manager from 8 or 9% of a core to 14%. Part of a census holds
the state's lock, as `status` does. Polling was preferred to pushing because a missed answer is then plain to see.

**The way in.**
- *A client certificate in the browser* is awkward to install, and would go with requests forged by other sites.
- *A cookie* goes to every port of localhost.
- *A bearer token after the `#`* (chosen) reaches no log, and the page moves it to the tab's storage. It needs a plain
  listener, and so loopback.

That was enough until there was a manager in each site: after losing one, the operator would have had to find the active
one and tunnel there. So `twinsite console` serves the same page locally and relays its one route. The page's own files
need no token, and hold no data.

**What failed.** The console first had advice of its own. It offered a promotion for any unavailable group, where
`status` knew to say "do not promote" if the witness still hears the survivor. Both now use `api::advice`.

**Plots.** Reports come every 400 ms or so, and a second holds two or three, so counts per second of the manager's would
saw. Each process's rate goes by its own clock. The points are in memory only, and a new manager starts with none.
