//! Counts the I/O of two designs of the store, once each has been overwritten many times.
//!
//! `cargo run --release -p twinsite-storage --example designs`

use std::collections::BTreeSet;

const BLOCKS: usize = 1 << 22;
const SEGMENT: usize = 256;
const GENERATION: usize = 1 << 16;
const FREE: u32 = u32::MAX;

struct Heap {
    address: Vec<u32>,
    owner: Vec<u32>,
    live: Vec<u16>,
}

#[derive(Default)]
struct Counts {
    written: usize,
    read: usize,
    requests: usize,
}

impl Heap {
    fn new(full: f64) -> Heap {
        let segments = (BLOCKS as f64 / full) as usize / SEGMENT;
        let (owner, live) = (vec![FREE; segments * SEGMENT], vec![0; segments]);
        let mut heap = Heap { address: vec![FREE; BLOCKS], owner, live };
        (0..BLOCKS).for_each(|block| heap.place(block, block));
        heap
    }

    fn place(&mut self, block: usize, at: usize) {
        let old = std::mem::replace(&mut self.address[block], at as u32);
        if old != FREE {
            self.owner[old as usize] = FREE;
            self.live[old as usize / SEGMENT] -= 1;
        }
        self.owner[at] = block as u32;
        self.live[at / SEGMENT] += 1;
    }

    /// The segments that have room, the emptiest last.
    fn by_room(&self) -> Vec<usize> {
        let mut segments = Vec::from_iter(0..self.live.len());
        segments.sort_by_key(|at| std::cmp::Reverse(self.live[*at]));
        segments
    }
}

/// The ring takes every write, and a checkpoint puts the last of each block into gaps.
fn fill_gaps(heap: &mut Heap, writes: &[usize], counts: &mut Counts) {
    let blocks = BTreeSet::from_iter(writes.iter().copied());
    let addresses =
        heap.by_room().into_iter().rev().flat_map(|at| at * SEGMENT..(at + 1) * SEGMENT);
    let gaps: Vec<usize> =
        addresses.filter(|at| heap.owner[*at] == FREE).take(blocks.len()).collect();
    counts.written += writes.len() + gaps.len();
    counts.requests += gaps.chunk_by(|one, next| one + 1 == *next).count();
    blocks.into_iter().zip(gaps).for_each(|(block, at)| heap.place(block, at));
}

/// Hosts' writes go to one head of a log, and the blocks that the cleaner moves to another. The
/// cleaner reads whole segments, and chooses them by cost and benefit, as Sprite LFS does.
struct Log {
    heads: [std::ops::Range<usize>; 2],
    free: Vec<usize>,
    written_at: Vec<usize>,
    now: usize,
}

impl Log {
    fn append(&mut self, heap: &mut Heap, head: usize, block: usize, counts: &mut Counts) {
        if self.heads[head].is_empty() {
            let segment = self.free.pop().expect("the cleaner keeps up");
            self.heads[head] = segment * SEGMENT..(segment + 1) * SEGMENT;
            self.written_at[segment] = self.now;
        }
        heap.place(block, self.heads[head].next().expect("the head has room"));
        counts.written += 1;
    }

    fn write(&mut self, heap: &mut Heap, writes: &[usize], counts: &mut Counts) {
        self.now += 1;
        let is_open =
            |at: usize| self.heads.iter().any(|it| !it.is_empty() && it.start / SEGMENT == at);
        let mut victims = Vec::from_iter(
            (0..heap.live.len()).filter(|at| !is_open(*at) && !self.free.contains(at)),
        );
        let benefit = |at: usize| {
            let used = f64::from(heap.live[at]) / SEGMENT as f64;
            (1.0 - used) * (self.now - self.written_at[at]) as f64 / (1.0 + used)
        };
        victims.sort_by(|one, other| benefit(*one).total_cmp(&benefit(*other)));
        while self.free.len() < writes.len() / SEGMENT + 4 {
            let victim = victims.pop().expect("some segment has room");
            counts.read += if heap.live[victim] > 0 { SEGMENT } else { 0 };
            for at in victim * SEGMENT..(victim + 1) * SEGMENT {
                if heap.owner[at] != FREE {
                    self.append(heap, 1, heap.owner[at] as usize, counts);
                }
            }
            self.free.push(victim);
        }
        writes.iter().for_each(|block| self.append(heap, 0, *block, counts));
    }
}

fn measure(name: &str, skew: i32, mut write: impl FnMut(&[usize], &mut Counts)) {
    let (mut state, mut counts) = (1u64, Counts::default());
    let mut pick = |skew| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (((state >> 11) as f64 / (1u64 << 53) as f64).powi(skew) * BLOCKS as f64) as usize
    };
    for pass in 0..8 {
        counts = Counts::default();
        for _ in 0..BLOCKS / GENERATION {
            let skew = if pass < 2 { 1 } else { skew };
            write(&Vec::from_iter((0..GENERATION).map(|_| pick(skew))), &mut counts);
        }
    }
    let [written, read, requests] =
        [counts.written, counts.read, counts.requests].map(|it| it as f64 / BLOCKS as f64);
    println!(
        "  {name}: {written:.2} blocks written, {read:.2} read, {requests:.2} random requests"
    );
}

fn main() {
    for (full, skew) in [0.5, 0.8, 0.89].into_iter().flat_map(|full| [(full, 1), (full, 5)]) {
        println!("{full} full, skew {skew}, for each write:");
        let mut heap = Heap::new(full);
        measure("gaps", skew, |writes, counts| fill_gaps(&mut heap, writes, counts));
        let mut heap = Heap::new(full);
        let (free, written_at) =
            ((BLOCKS / SEGMENT..heap.live.len()).collect(), vec![0; heap.live.len()]);
        let mut log = Log { heads: [0..0, 0..0], free, written_at, now: 0 };
        measure("log", skew, |writes, counts| log.write(&mut heap, writes, counts));
    }
}
