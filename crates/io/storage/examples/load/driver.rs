//! Plays the node: it journals each write, and applies it to the store once it is durable.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use twinsite_metrics::Histogram;
use twinsite_protocol::node::{DurableState, NodeInput, Record, Step};
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::Lsn;
use twinsite_protocol::types::store::{Answer, Asker, Change, Query, QueryId, StoreOp, Unencoded};
use twinsite_storage::{ClaimError, DiskError, Engine, EngineOptions};

use crate::traffic::{Pattern, Traffic, has_stamp};
use crate::usage::thread_cpu;

/// The most writes, and the most reads, that are in progress at once.
const WINDOW: usize = 2048;

/// The most writes that are started in one turn.
const TURN_MAX: usize = 64;

/// How long the driver sleeps when it has nothing to do.
const TICK: Duration = Duration::from_micros(50);

/// A phase ends after `writes` or `seconds`, whichever comes first.
#[derive(Clone, Copy)]
pub(crate) struct Phase {
    pub(crate) pattern: Pattern,
    pub(crate) writes: u64,
    pub(crate) seconds: f64,
    /// Writes a second, or 0 for as many as possible.
    pub(crate) rate: u64,
    /// The reads for each write.
    pub(crate) reads: f64,
}

#[derive(Default)]
pub(crate) struct Outcome {
    pub(crate) writes: Histogram,
    pub(crate) reads: Histogram,
    /// The CPU time of the engine's calls, which a node makes one at a time.
    pub(crate) appending: Duration,
    pub(crate) performing: Duration,
    pub(crate) checkpoints: u64,
}

/// What follows once a record is durable.
enum Waiting {
    Write { due: Instant, number: u64, change: Change },
    Checkpoint,
}

pub(crate) struct Driver {
    engine: Engine,
    inputs: Receiver<Result<NodeInput, DiskError>>,
    traffic: Traffic,
    /// The stamp of the last write that was applied to each block, which is that write's record.
    stamps: Vec<u64>,
    last: Lsn,
    unsynced: VecDeque<(Lsn, Waiting)>,
    /// When each read in progress was due, and the stamp that it must find.
    reading: HashMap<QueryId, (Instant, u64)>,
    last_query: QueryId,
    records: Vec<(Lsn, Record)>,
    ops: Vec<StoreOp>,
    outcome: Outcome,
}

impl Driver {
    pub(crate) fn open(options: EngineOptions, traffic: Traffic) -> Result<Driver, ClaimError> {
        let (sender, inputs) = channel();
        let (engine, _, last) = Engine::open(options, move |input| drop(sender.send(input)))?;
        Ok(Driver {
            engine,
            inputs,
            stamps: vec![0; traffic.blocks() as usize],
            traffic,
            last,
            unsynced: VecDeque::new(),
            reading: HashMap::new(),
            last_query: QueryId(0),
            records: Vec::new(),
            ops: Vec::new(),
            outcome: Outcome::default(),
        })
    }

    pub(crate) fn run(&mut self, phase: Phase) -> Outcome {
        let (began, mut writes, mut reads) = (Instant::now(), 0, 0.0);
        loop {
            let now = Instant::now();
            let over = writes == phase.writes || (now - began).as_secs_f64() > phase.seconds;
            if over && self.unsynced.is_empty() && self.reading.is_empty() {
                return std::mem::take(&mut self.outcome);
            }
            while let Ok(input) = self.inputs.try_recv() {
                self.handle(input.expect("the disk works"));
            }
            while !over && writes < phase.writes && self.has_room() {
                let due = match phase.rate {
                    0 => now,
                    rate => began + Duration::from_secs_f64(writes as f64 / rate as f64),
                };
                if due > now {
                    break;
                }
                self.write(phase.pattern, due);
                writes += 1;
                while reads < writes as f64 * phase.reads {
                    self.read(phase.pattern, due);
                    reads += 1.0;
                }
            }
            let (is_idle, before) = (self.records.len() < TURN_MAX, thread_cpu());
            self.engine.append(self.records.drain(..));
            let appended = thread_cpu();
            self.engine.perform(self.ops.drain(..));
            self.outcome.appending += appended - before;
            self.outcome.performing += thread_cpu() - appended;
            if is_idle {
                std::thread::sleep(TICK);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.records.len() < TURN_MAX && self.unsynced.len().max(self.reading.len()) < WINDOW
    }

    fn write(&mut self, pattern: Pattern, due: Instant) {
        let number = self.traffic.pick(pattern);
        let ((volume, extent), stamp) = (self.traffic.place(number), self.last.0 + 1);
        let piece =
            Piece { offset: extent.offset, content: Content::Data(self.traffic.data(stamp)) };
        // Nothing replays it, so any record with the data will do.
        let record = Record::Step(volume.group, Step::Repair(volume.volume, vec![piece.clone()]));
        let change = Change::Write { volume, piece: piece.into() };
        self.journal(record, Waiting::Write { due, number, change });
    }

    fn read(&mut self, pattern: Pattern, due: Instant) {
        let number = self.traffic.pick(pattern);
        let (volume, extent) = self.traffic.place(number);
        self.last_query.0 += 1;
        self.reading.insert(self.last_query, (due, self.stamps[number as usize]));
        let query = Query::Read { volume, extents: vec![extent], budget: u64::MAX };
        self.ops.push(StoreOp::Query(self.last_query, query, Asker::Host));
    }

    fn journal(&mut self, record: Record, then: Waiting) {
        self.last.0 += 1;
        self.records.push((self.last, record));
        self.unsynced.push_back((self.last, then));
    }

    fn handle(&mut self, input: NodeInput) {
        match input {
            NodeInput::Synced(durable) => self.apply_up_to(durable),
            NodeInput::CheckpointDue => self.journal(Record::Flush, Waiting::Checkpoint),
            NodeInput::Answer(id, answer) => self.check(id, &answer),
            other => eprintln!("the engine reports {other:?}"),
        }
    }

    fn apply_up_to(&mut self, durable: Lsn) {
        let now = Instant::now();
        while let Some((lsn, waiting)) = self.unsynced.pop_front_if(|(lsn, _)| *lsn <= durable) {
            self.ops.push(match waiting {
                Waiting::Write { due, number, change } => {
                    self.outcome.writes.record(now - due);
                    self.stamps[number as usize] = lsn.0;
                    StoreOp::Change(change)
                }
                Waiting::Checkpoint => {
                    self.outcome.checkpoints += 1;
                    let encode = || postcard::to_stdvec(&DurableState::default()).unwrap().into();
                    StoreOp::Checkpoint { lsn, state: Unencoded::new(encode) }
                }
            });
        }
    }

    fn check(&mut self, id: QueryId, answer: &Answer) {
        let (due, stamp) = self.reading.remove(&id).expect("the read is in progress");
        let Answer::Read(pieces) = answer else { panic!("a read got {answer:?}") };
        let is_right = matches!(&pieces[..],
            [Piece { content: Content::Data(data), .. }] if has_stamp(data, stamp));
        assert!(is_right, "a read of the write in record {stamp} got {pieces:?}");
        self.outcome.reads.record(due.elapsed());
    }
}
