# TLS records are opened in place

**The problem.** At 200,000 writes a second a node's lanes are full, at 39 µs a write over both nodes. `perf`, with frame pointers on an idle machine, found 16% of that in `memmove`.
A received byte went from the kernel to a read buffer, to rustls's, to a new vector, to the frames' buffer, and then to its slab. A sent one went through a new vector for each record.

| Option | |
|---|---|
| rustls's unbuffered interface | In 0.23 it still copies each record to a new vector, and copies twice to send. Read, and not built. |
| Kernel TLS | It needs a module that not every host has. Not built. |
| **rustls's interface for kernel TLS, with ring's cipher** | Chosen. rustls runs the handshake and derives every key, and 150 lines of ours frame the records. |

Those lines are cryptographic code of our own, which is the price. Their tests have rustls's own record layer at the other end, through changes of key from both sides. A key seals 2^23 records.

| Share of a lane's time at 200,000, one profile each | Before | After |
|---|---|---|
| Receiving, with decoding and the system call | 16.0% | 10.2% |
| Of that, copies in TLS and into the frames' buffer | 3.7% | 0.5% |
| The copy before sealing | 2.9% | **5.1%** |

The profiles are of different commits and machines, and the lanes' total did not fall: the protocol grew meanwhile, and a full lane takes smaller batches when it can.

**The copy before sealing got dearer,** though it no longer allocates. Both buffers begin with a page, so the copy went to five bytes after its source's place in a page.
Some of AMD's processors are known to be slow at exactly that. The records now begin half a page away. Sealing in the frames' own buffer would save the copy altogether,
but needs a vectored write with three parts for each record, and was not built.

## What is left of a lane's time
From the second profile. Nothing in it is large, so the 19 µs of the prototype are not one change away.

| Part | Share |
|---|---|
| The state machine, with applying commits | 30% |
| Sealing and sending | 19% |
| Receiving, opening and decoding | 15% |
| The journal, of which half is the kernel's copy to tmpfs | 12% |
| The store: applying writes, and reads | 10% |
| Encoding, the event loop, and the timing of turns | 14% |

Within the state machine the largest item, at 4%, was cache misses in a view's map of recent writes. That map no longer keeps an order. The gain was not measured by itself.

## Against the library, on one machine
The example `connection_cost` has both ends on one thread, and gives their CPU time for each 4 KiB message. The three builds ran in turn, five times, in the dev profile on a busy machine.
Figures are the median and the range, in µs.

| Messages to an acknowledgement | 1 | 8 | 64 |
|---|---|---|---|
| rustls's record layer with ring (`da38e704`) | 20.8 (19.3 to 21.6) | 5.62 (5.15 to 5.96) | 5.51 (4.89 to 6.27) |
| Ours with ring, in place | 18.4 (18.0 to 19.2) | 4.50 (4.48 to 5.00) | 3.46 (3.40 to 3.84) |
| **Ours with AWS-LC, from one buffer to the next** | 18.7 (17.4 to 19.1) | 4.37 (4.25 to 4.50) | 3.20 (3.06 to 3.23) |

A write and its share of the reads make 2.25 such trips, so the library would cost 3 to 5 µs a write. **Our framing stays.** It now ends a connection after 32 records in a row without data, changes of key included.

AWS-LC uses AVX-512 where ring uses AVX2, and seals into another buffer, so the copy before sealing and its half page are gone. In the lanes, TLS took 29% less.
The price is a second library of cryptography, which takes two minutes of CPU to build. Handshakes and certificates still use ring, and the library's record layer was not measured with AWS-LC.
