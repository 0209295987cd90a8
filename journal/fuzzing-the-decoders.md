# Fuzzing the decoders

## The problem
Random bytes never pass a checksum or a magic number, so the proptest fuzzers in the crates mostly
test the first comparison. They stay, as the cheap version that runs with the tests. `scripts/fuzz`
runs libFuzzer, guided by coverage, with harnesses that forge whatever guards a decoder.

It builds on the stable compiler, so there is no sanitizer; overflow checks and assertions are on.
`fuzz/` is a workspace of its own, so that an ordinary build needs no C++. The price is that the tests
do not notice when a target stops compiling, which has already happened once.

## Runs
After the fixes below, each on one core of a busy machine. None failed. The journal and the checkpoint
started from the corpus of earlier short runs.

| Target | What it checks beyond not panicking or hanging | Seconds | Inputs | Edges |
|---|---|---|---|---|
| `nbd` | The backend gets only aligned commands inside the export | 150 + 90 | 938,605 | 1,400 |
| `hello` | A hello has one encoding | 60 | 25,750,478 | 111 |
| `frames` | A stream means the same however it is cut up | 150 | 10,010,671 | 2,346 |
| `message` | At most 8 MiB is allocated, and it can be encoded again | 200 | 8,340,688 | 2,199 |
| `ledger` | The same for ledgers, records and dockets | 150 | 5,286,225 | 2,391 |
| `journal` | Each record is applied once, and a second recovery agrees | 200 | 354,704 | 797 |
| `checkpoint` | A store that was accepted can be read, written and tidied | 200 | 3,367,047 | 3,802 |

## What it found
Nothing in the NBD or wire decoders. Recovery took a good checksum for good contents, and fell over
within a few hundred inputs:

- A batch that ends within a record's length panicked. Reading that code turned up three more: a
  record longer than its batch, a gap in the numbers, and a body length that overflows.
- A checkpoint with a slot used twice panicked, one with a ring of no size divided by zero, and one
  kept the harness busy until it timed out. Changing one byte at a time then gave four more.

It takes a bug in the writer, or bad memory before the checksum is taken, to make such a file. A
senseless batch is now an error, and a senseless checkpoint counts as a damaged copy. A test that is
too strict would be worse than none, so debug builds apply it to every checkpoint that they write. The
inputs are in `crates/io/storage/tests/storage/forgery`.

## Wrong guesses, and gaps
- libFuzzer did not find the hello's magic in 17 million tries. The harness now supplies it.
- The first inputs kept for checkpoints named places modulo the length, and changed their meaning when
  the ledger grew by a field. They were replaced with edits of one byte before the ledger.
- Forged records and messages are decoded, but not applied to a ledger or a node. Those abort on a
  step that breaks their invariants, such as a commit beyond the log. Peers are trusted that far.
