# How the lab keeps track of processes and ports

Nothing here was measured; the options were weighed by reasoning.

## `lab.json` is always current, though anybody may signal a process
- *Refresh it in each command.* Simple, but after a crash or an outside `kill` it is wrong until the next command, and
  where init collects no zombies (many containers) a killed pid seems to live on.
- *One supervising daemon.* Every command would depend on it, and it could itself be killed.
- **A keeper per process** (chosen): a parent that waits, logs how its child ended, rewrites `lab.json` and exits.
  Commands never rely on it. They take a lock on the folder and ask `/proc`, by pid, start time and boot.

## A restarted process gets its port back
Ports from `bind(0)` can be taken by any outgoing connection while a process is down. Probing alone cannot see the ports
of another lab's killed process. So a lab takes one range outside the ephemeral ports, and lists it in a per-user file
under `/tmp` for as long as its folder exists.

A lab with 30 nodes a site has about 2,000 routes, and a port for each would use up the pool after ten labs. A route
therefore listens on its target's port, at a loopback address `127.1.N.1` that stands for the caller.
That was later replaced by [one listener for all routes](a-lab-of-a-thousand.md).

## `power-loss` is SIGKILL
Storage keeps every unsynced write in its own memory, so killing the process drops them all. No file system tricks, and so
no root, are needed.

## `up` forgets cuts and disk faults
It promises to return when volumes can be created, which a remembered cut could prevent for ever.

**Unix sockets.** Each gateway's is `run/NAME/nbd`, outside its disk, so that an old or empty disk leaves alone what is kept beside the socket. A socket's path has at most 107 bytes, and clients
must connect by the one in `lab.json`, so binding through a descriptor of the folder would not do. An abstract name has no permissions, and few clients take one. A lab in a deep folder therefore has a link in `/tmp`, which `down` removes.
