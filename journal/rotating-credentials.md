# A process follows its credential's file

## The problem
A credential was read once, and trusted one authority. A new authority meant restarting everything at once.

## Options (reasoned; only the chosen ones were built, and there was nothing to measure)
**How a process gets a new credential.**
- *A rolling restart.* With one copy in each site, every node's restart leaves groups on one site, and a gateway's closes
  its connections, which the kernel's NBD client does not survive.
- *A signal.* It is one more step on hundreds of machines, and a forgotten one shows only when the old certificate ends.
- *Reading the file every second (chosen).* Each handshake asks for the current edition, so the code that holds TLS
  settings did not change. A file that is unsound or somebody else's is logged and ignored.

**How the authority changes.**
- *Cross-signing* needs fewer rounds of handing out files, but chains of certificates that QEMU and libnbd must build too.
- *Trusting two for a while (chosen).* It takes three rounds. Holders one step apart accept each other and those further
  apart do not, which a test checks for every pair.

## What is left
Open connections are never checked again, so a thief's outlives the old authority until the other end restarts. Only each
process's log says that it has taken up a step, and nothing stops an operator from taking the next too soon.

Since then, connections other than NBD's are [checked again](bugs/X9-suspected-holes.md) when the credential changes.
