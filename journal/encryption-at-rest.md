# Encryption at rest

**The problem.** In a buyer's trial, `grep` found card numbers in both sites' files. A node had to encrypt them, start with nobody present,
never take a missing key for damage, and lose at most a tenth of what `peak` carries. [The manual](../docs/security.md#encryption-at-rest) says what was built.

## Where the keys live
| Option | Verdict |
|---|---|
| A file of keys, stored twice and synced before a key is used | The first design, and not built. It is one more file that can be older or newer than its data, with its own scrub and its own cases in recovery. A lane would also have to wait for a sync before a new group's first write. |
| **The checkpoint, sealed as a whole under the master key** | Chosen. It already has two copies, an atomic replacement, a scrub and a check against going back. It also holds hosts' data (log tails, overlays and kept sectors), so it had to be encrypted anyway. |

A group's key is first needed by the checkpoint that writes its blocks, which makes the key and stores it in the same step. A rotation is one checkpoint, and so is destroying a key.
The checksum of the file covers the ciphertext and the master key's id, which is what tells damage from a wrong key.

The journal therefore cannot use the groups' keys. With one key for a run, a deleted group's records would stay readable on flash for as long as the node ran. So each batch takes the next key of a
one-way chain, and a checkpoint keeps the chain only from its own replay point. That also lets GCM use a fixed nonce.

A folder from before a rotation has to be refilled, and one with a wrong key has to stop the node. Both lack their key. The operator's file stores the difference, as the ids of retired keys.

## Checksums
The index has a checksum of each block's plaintext, which confirms a guess.

| Option | Verdict |
|---|---|
| XOR it with a keyed function of the address | Addresses are reused and old pages stay on the disk, so two entries give the XOR of two checksums. |
| Store a keyed function of it, or the checksum of the ciphertext | A resync's source tells the joiner the plain checksum of a block that has rotted, and could no longer. |
| **Encrypt the index's pages and its chain** | Chosen. The key is the lane's, so old pages of a deleted group outlive that group's key. The manual says so. |

Diverged data and backups are encrypted before they reach their files, with the place in the volume as the tweak. Their formats, checksums and merges did not change, and a backup is verified and pruned without its key.

## Which library
An entry of the index has no room for a tag, so blocks need XTS. Microseconds for 4 KiB in the cache, on a busy Xeon with VAES, so these are only leads:

| | µs | Verdict |
|---|---|---|
| `xts-mode` | 15 | Too slow. |
| `aes`, with a mode of our own | 1.1 | The mode would be ours to get wrong. |
| `openssl` | 0.8 | It needs the system's library, to build and to run. |
| **`aws-lc-sys`** | **0.31** | Chosen, with four unsafe calls. It adds one or two core-minutes to a cold build. |

## What it costs
`peak` on 3,000 volumes with `--span 2MiB`, offered 400,000 writes a second for 8 s, in memory, on a quiet machine of 32 cores. The runs alternated.

| | Carried, in thousands | CPU for a write, µs |
|---|---|---|
| Before the change | 259, 277, 292, 286 | 73, 69, 66, 66 |
| After it, not encrypted | 290, 291, 270, 290 | 66, 67, 70, 66 |
| Encrypted, with ring's GCM and the batch's checksum over the ciphertext | 259, 258, 262, 252 | 74, 74, 74, 76 |

That lost 11%, and the last encrypted run had 5,585 errors. The guess had been that the store's XTS would cost most. But a folder in memory writes its journal on the lane, which is what limits it:

| Microseconds, as above | For a batch | For each 4 KiB |
|---|---|---|
| The next key of the chain | 0.55 | |
| ring's GCM | 0.35 | 0.55 |
| AWS-LC's GCM | 0.24 | 0.33 |
| The batch's seeded XXH3 | | 0.48 |

So GCM is now AWS-LC's, and its tag stands in for the checksum of the body. A batch that fails its tag counts as torn or damaged, as before. Its key comes from the checkpoint, so it cannot be a wrong one.
By that table a lane now spends 0.8 µs more on a batch than a plain one does, and no more on its bytes. `peak` has not been run on a quiet machine since.

## Tang
With Debian's `tang` and `clevis` on loopback, a node opened its key in 0.5 s, and a rotation took 5 s. With the server down the node stopped, and its folder was unchanged.
With the server back and the manager down, it started and its site served reads.

## Which nodes encrypt
The manager knew that only from the reports since its start, and not at all at version 19. So a backup could be plain, and placement ignored the matter.
Now the catalog has what each node last said. If it has been lost and a node is silent, a new backup must be told whether to encrypt.

| For version 19 | Verdict |
|---|---|
| Say it in a header | A manager of 0.4.1 would ignore it, and nothing could store it. |
| Refuse plain backups until the upgrade is finalised | It breaks the scripts of everybody who does not encrypt. |
| **A node that encrypts waits for version 20 (chosen)** | No copy is encrypted while nobody can know. |

An encrypted copy moves only to a node that encrypts, even for a repair, and `status` says if there is none. In a site with such a node, new shards go only to those.
To prefer them would have refused nothing, but a full or silent node would then have sent new data to a plain disk with no word.
