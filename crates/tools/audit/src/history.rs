//! The record of a run. Plain data, so that it can be saved and judged elsewhere.

use std::fmt;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// Time since the run began, on the one monotonic clock that all its clients share.
pub type Time = Duration;

/// After the zeros that a volume starts with, and before any request.
pub const CARRIED_OVER: Time = Time::from_nanos(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Site {
    A,
    B,
}

impl Site {
    pub const BOTH: [Site; 2] = [Site::A, Site::B];

    pub fn name(self) -> &'static str {
        match self {
            Site::A => "a",
            Site::B => "b",
        }
    }

    pub fn other(self) -> Site {
        match self {
            Site::A => Site::B,
            Site::B => Site::A,
        }
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// An index into [`History::groups`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupId(pub usize);

/// An index into [`History::volumes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeId(pub usize);

/// Unique in a run, and stamped on every sector of the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteId(pub u64);

/// Names one guest: a client that can be fenced, with all the connections that it makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuestId(pub usize);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub volumes: Vec<VolumeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volume {
    pub name: String,
    pub group: GroupId,
    /// How much of the volume is audited, from its start.
    pub sectors: u64,
    /// Whether what is written to it compresses, so that the link's compression comes into play.
    #[serde(default)]
    pub compressible: bool,
}

/// What a sector holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    Zeros,
    Data(WriteId),
    /// Bytes that no client of this run ever wrote to this sector.
    Garbage,
}

/// The values of consecutive sectors, run-length encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values(Vec<(Value, usize)>);

impl Values {
    pub fn iter(&self) -> impl Iterator<Item = Value> + '_ {
        self.0.iter().flat_map(|&(value, count)| std::iter::repeat_n(value, count))
    }
}

impl FromIterator<Value> for Values {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Self {
        let mut runs: Vec<(Value, usize)> = Vec::new();
        for value in values {
            match runs.last_mut() {
                Some((last, count)) if *last == value => *count += 1,
                _ => runs.push((value, 1)),
            }
        }
        Values(runs)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    Write(Value),
    /// What came back; empty unless the read succeeded.
    Read(Values),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// An NBD error, with its number, or an NVMe status.
    Error(u32),
    /// No answer: the connection, opened at this time, broke or was given up on.
    Disconnected(Time),
}

/// What a host that uses NVMe went through for one request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Paths {
    /// How often it sent the request.
    pub tried: u32,
    /// How often the path broke or fell silent before the answer.
    pub lost: u32,
    /// How often the answer was that the path is inaccessible.
    pub turned_away: u32,
}

/// One request and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Op {
    /// The site whose gateway was asked, or was asked last.
    pub site: Site,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest: Option<GuestId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paths: Option<Paths>,
    pub volume: VolumeId,
    pub sectors: Range<u64>,
    pub action: Action,
    /// Taken before the first byte was sent.
    pub start: Time,
    /// Taken after the last byte came back.
    pub end: Time,
    pub outcome: Outcome,
}

impl Op {
    pub fn written(&self) -> Option<Value> {
        match self.action {
            Action::Write(value) => Some(value),
            Action::Read(_) => None,
        }
    }

    pub fn succeeded(&self) -> bool {
        self.outcome == Outcome::Done
    }

    pub fn is_acknowledged_write(&self) -> bool {
        self.succeeded() && self.written().is_some()
    }

    pub fn within(&self, span: &Range<Time>) -> bool {
        span.start <= self.start && self.end <= span.end
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.written() {
            Some(Value::Data(WriteId(id))) => write!(f, "write #{id}")?,
            Some(_) => write!(f, "write of zeros")?,
            None => write!(f, "read")?,
        }
        let Op { site, sectors, start, end, outcome, .. } = self;
        write!(f, " at {site} of sectors {sectors:?} ({start:.4?} to {end:.4?}, {outcome:?})")
    }
}

/// A whole group as one site returned it while nobody wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub group: GroupId,
    pub site: Site,
    /// When the writers had stopped. Images that share it must be identical.
    pub quiet_since: Time,
    /// In the order of [`Group::volumes`].
    pub volumes: Vec<Values>,
}

/// One reading of a snapshot. Its image's `quiet_since` is when the snapshot was asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotImage {
    pub name: String,
    /// When the command returned.
    pub taken_by: Time,
    pub image: Image,
}

/// What `status --json` said of one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub group: GroupId,
    pub during: Range<Time>,
    pub state: State,
    pub at_risk: Option<AtRisk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    InSync,
    Degraded,
    SingleSite,
    Resyncing,
    Unavailable,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AtRisk {
    pub writes: u64,
    pub bytes: u64,
}

/// What the promises demand of a group for a while, given the faults then in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Duty {
    pub group: GroupId,
    pub during: Range<Time>,
    pub rule: Rule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// The sites cannot talk, so at most one may serve.
    OneWinner,
    /// Only one site has the new writes, and `status` must say so.
    Exposed,
    /// The site reaches neither its peer nor the witness.
    Isolated(Site),
    /// The site is stale or held back, and must answer nothing but errors.
    Fenced(Site),
    /// Every volume takes writes, at this site or else at any, with only short stalls.
    Serves(Option<Site>),
    /// A member's disk takes no writes, so none is acknowledged.
    Waits,
    /// No request fails.
    NoErrors,
    /// `status` shows both sites current throughout.
    NoSplit,
}

/// A time when a process of a site was dead or frozen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub site: Site,
    pub during: Range<Time>,
}

/// The operator gave up what a group acknowledged between a split and a promotion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptedLoss {
    pub group: GroupId,
    pub during: Range<Time>,
}

/// By `since`, `volume detach` had returned or a newer guest's first write had been acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub guest: GuestId,
    pub since: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Stamped on every sector written.
    pub id: u64,
    /// What the wall clock said at [`Time::ZERO`].
    pub began: SystemTime,
}

/// Every volume starts out as zeros.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// None until something is recorded.
    #[serde(default)]
    pub run: Option<Run>,
    pub groups: Vec<Group>,
    pub volumes: Vec<Volume>,
    pub ops: Vec<Op>,
    pub images: Vec<Image>,
    pub samples: Vec<Sample>,
    pub duties: Vec<Duty>,
    /// When a site's gateway owed no answers.
    pub outages: Vec<Outage>,
    /// From before each fault was staged until it had been undone.
    #[serde(default)]
    pub faults: Vec<Range<Time>>,
    pub accepted_losses: Vec<AcceptedLoss>,
    #[serde(default)]
    pub fences: Vec<Fence>,
    #[serde(default)]
    pub snapshots: Vec<SnapshotImage>,
}

impl History {
    pub fn add_group(&mut self, name: String, volumes: Vec<String>, sectors: u64) -> GroupId {
        let group = GroupId(self.groups.len());
        let first = self.volumes.len();
        let volume = |name| Volume { name, group, sectors, compressible: false };
        self.volumes.extend(volumes.into_iter().map(volume));
        let volumes = (first..self.volumes.len()).map(VolumeId).collect();
        self.groups.push(Group { name, volumes });
        group
    }

    /// What a sequel must know of this history, which ends with images and with no fault in force:
    /// just the writes that each group's last image holds, as if made at [`CARRIED_OVER`].
    pub fn sequel(&self) -> History {
        let (groups, volumes) = (self.groups.clone(), self.volumes.clone());
        let mut sequel = History { run: self.run, groups, volumes, ..History::default() };
        for (index, group) in self.groups.iter().enumerate() {
            let last = self.images.iter().rfind(|image| image.group == GroupId(index));
            let image = last.expect("the history ends with images");
            for (&volume, Values(runs)) in group.volumes.iter().zip(&image.volumes) {
                let mut sectors = 0..0;
                for &(value, count) in runs {
                    sectors = sectors.end..sectors.end + count as u64;
                    sequel.ops.extend(matches!(value, Value::Data(_)).then(|| Op {
                        site: image.site,
                        guest: None,
                        paths: None,
                        volume,
                        sectors: sectors.clone(),
                        action: Action::Write(value),
                        start: CARRIED_OVER,
                        end: CARRIED_OVER,
                        outcome: Outcome::Done,
                    }));
                }
            }
        }
        sequel
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        serde_json::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        serde_json::from_reader(BufReader::new(file))
            .with_context(|| format!("{} is not a history", path.display()))
    }
}
