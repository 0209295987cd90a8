# A TLS key update made QEMU corrupt an acknowledged write

**How it showed.** An independent review aged one of QEMU's connections with 2^24 replies while it wrote over a slow link. In one run of three, 48 KiB of an acknowledged write were
wrong at both sites, with no error. Another run had failed writes and 16 KiB of damage.

**Cause.** With AES-GCM, rustls asks its peer for new keys after 2^24 records. GnuTLS, if a send of its own has been interrupted just then, encrypts that record again. The gateway takes the
repeated bytes for the rest of the payload. Its checksums are computed afterwards, so they cover the damage.

| Option | Verdict |
|---|---|
| Offer NBD clients only ChaCha20-Poly1305, which has no such limit in either library | Taken |
| Prefer it, and allow AES-GCM | A host without it would still lose data, by default |
| Close the connection shortly before the limit | The kernel's client does not reconnect, and nor does QEMU without `reconnect-delay` |
| Raise the limit of AES-GCM | Weakens the cipher, and GnuTLS starts updates of its own |
| Tell users to set QEMU's `priority` | A note is no fix |

**Test.** `a_host_is_never_asked_to_update_its_keys` sends 2^24 + 16 records and looks for any extra one. `with_tls_required_only_the_attached_host_gets_in` shows that a real QEMU
gets no other cipher. The corruption itself takes eight minutes and some luck to provoke, so no test does that.

**Cost.** A host in FIPS mode cannot use NBD over TLS. And GnuTLS 3.7.9 is slow at this cipher: one QEMU read about 0.2 GB/s for each core, on a busy machine.
The review's 256 GiB had taken under eight minutes with AES-GCM, which is over 0.5 GB/s. Traffic between twinsite's own processes still uses AES-GCM.
