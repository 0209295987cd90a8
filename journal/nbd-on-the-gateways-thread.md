# The NBD server runs on the gateway's thread

**Problem.** At peak a mirrored write may cost 40 microseconds of CPU in all, and the gateway is a
state machine with one owner. The NBD crates that exist serve one request at a time.

**Options.** These were reasoned about, not built or measured.
- *An async `read` and `write`, with a task for each request.* Familiar, but each request costs an
  allocation and a channel to reach the state machine, and another channel to come back.
- *Connections on their own threads.* It spreads the system calls over cores, but each request
  crosses threads twice, and an idle core is slow to wake (see `open-loop-pacing.md`).
- *A call and a handle.* The connection calls `Backend::submit` with a `Reply`, which is a
  reference count and the request's header. Sending it appends to the connection's buffer.

**Chosen.** The third. Replies that complete together leave in one vectored write, and a dropped
`Reply` answers `EIO`, so no request can be forgotten. The price is that one gateway thread does
all its own socket work: to grow, run more threads, each with its own backend.

**Details that mattered.**
- A request counts against the limits until its reply is in the socket, not until it is answered.
  Otherwise a client that asks for reads and takes none makes the server buffer without bound.
- Payloads of 32 KiB and more are slices of the read buffer. Smaller ones are copied: as slices, each
  could keep 128 KiB alive, 32 times what the gateway's budget counts for it.
- The payload of a refused write is read and dropped, so even an oversized write leaves the
  connection in step.

**Measured.** With the benchmark's floor as the backend, on 8 threads and with its files in memory,
the server took 1,170,000 writes of 4 KiB a second over loopback (one run of 3 s, 32 cores).

**Clients that die.** A connection that was held back used to learn of a hang-up only when it had
read its way to it, and submitted the dead client's writes meanwhile. Watching for the hang-up is
not enough: when the socket is full, the close waits behind the data, and only the reset that
answers our next reply reveals it. So the kernel is asked again after every wait, and a new
connection's first write waits until each older connection to the export has ended or shown life.
What a client left behind is searched for a goodbye, and is served only if there is one. Not
covered: a client that reconnects to *another* gateway while this one still holds its writes.
