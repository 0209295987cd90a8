//! The identifiers of nodes, groups, volumes and the like.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::util::tables::SmallVec;

/// Declares an integer that cannot be mistaken for another.
macro_rules! newtype {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $inner);
    };
}
pub(crate) use newtype;

/// One lane of a storage node, which is a state machine of its own. The low 32 bits are the node's
/// number, and the [`Lane`] lies above them. The name outlives the node's disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

newtype! {
    /// One of a process's lanes, counted from zero.
    Lane(u8)
}
newtype! {
    /// One lane of a gateway, laid out like a [`NodeId`]. At most one process runs under a number at a
    /// time. Only connections name a lane: logs and certificates name the [process](GatewayId::process).
    GatewayId(u64)
}
newtype! {
    /// A witness. The lowest is tried first and the others are standbys.
    WitnessId(u8)
}
newtype! {
    /// A volume. Drawn at random and never reused.
    VolumeId(u64)
}
newtype! {
    /// One of a group's shards, counted from zero.
    ShardIndex(u16)
}
newtype! {
    /// One run of a process, drawn at random when it starts.
    Incarnation(u32)
}
newtype! {
    /// The number of a record in a node's journal. The first is 1, and 0 means none.
    Lsn(u64)
}

impl NodeId {
    pub const fn new(number: u32, lane: Lane) -> NodeId {
        NodeId((lane.0 as u64) << u32::BITS | number as u64)
    }

    /// The number by which the operator knows the node.
    pub const fn number(self) -> u32 {
        self.0 as u32
    }

    pub const fn lane(self) -> Lane {
        Lane((self.0 >> u32::BITS) as u8)
    }

    pub const fn with_lane(self, lane: Lane) -> NodeId {
        NodeId::new(self.number(), lane)
    }

    /// The node's first lane, whose id also names the whole process and its disk.
    pub const fn disk(self) -> NodeId {
        self.with_lane(Lane(0))
    }

    pub const fn shares_disk_with(self, other: NodeId) -> bool {
        self.number() == other.number()
    }
}

/// How many disks these copies lie on. The lanes of one disk fail and go back together, so a rule that
/// needs several copies counts this.
pub(crate) fn count_disks(copies: impl Iterator<Item = NodeId>) -> usize {
    let mut disks = SmallVec::<u32, 8>::new();
    for copy in copies {
        if !disks.contains(&copy.number()) {
            disks.push(copy.number());
        }
    }
    disks.len()
}

/// By the node first, so that every shard breaks a tie between two disks in the same way.
impl Ord for NodeId {
    fn cmp(&self, other: &NodeId) -> std::cmp::Ordering {
        self.0.rotate_left(u32::BITS).cmp(&other.0.rotate_left(u32::BITS))
    }
}

impl PartialOrd for NodeId {
    fn partial_cmp(&self, other: &NodeId) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl std::fmt::Debug for NodeId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "NodeId({self})")
    }
}

impl std::fmt::Display for NodeId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.lane() {
            Lane(0) => write!(f, "{}", self.number()),
            Lane(lane) => write!(f, "{}.{lane}", self.number()),
        }
    }
}

impl GatewayId {
    /// The number by which the operator knows the gateway.
    pub const fn number(self) -> u32 {
        self.0 as u32
    }

    pub const fn lane(self) -> Lane {
        Lane((self.0 >> u32::BITS) as u8)
    }

    pub const fn with_lane(self, lane: Lane) -> GatewayId {
        GatewayId((lane.0 as u64) << u32::BITS | self.number() as u64)
    }

    /// The gateway's first lane, whose id also names the whole process.
    pub const fn process(self) -> GatewayId {
        self.with_lane(Lane(0))
    }
}

/// A group. It is a hash of a random [`GroupKey`], so that a group created again is a different group.
/// It is too long for anybody to find another key with the same hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u128);

impl std::fmt::Display for GroupId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl GroupId {
    /// The high and the low 64 bits.
    pub fn halves(self) -> (u64, u64) {
        ((self.0 >> 64) as u64, self.0 as u64)
    }

    pub fn from_halves((high, low): (u64, u64)) -> GroupId {
        GroupId(u128::from(high) << 64 | u128::from(low))
    }
}

/// No format holds a number of over 64 bits, because few readers could. In JSON an id is a string.
impl Serialize for GroupId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.halves().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for GroupId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<GroupId, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(GroupId::from_halves);
        }
        let digits = String::deserialize(deserializer)?;
        u128::from_str_radix(&digits, 16).map(GroupId).map_err(serde::de::Error::custom)
    }
}

/// A group's secret, which the manager gives only to nodes that it gives a placement. The [`GroupId`] is
/// a hash of it, so anybody can check a key without having heard of the group. The drivers do that
/// check; the state machines only carry the key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKey(pub [u8; 16]);

impl std::fmt::Debug for GroupKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("GroupKey(..)")
    }
}

/// One of the two data sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum Site {
    A,
    B,
}

impl Site {
    pub const BOTH: [Site; 2] = [Site::A, Site::B];

    pub fn other(self) -> Site {
        match self {
            Site::A => Site::B,
            Site::B => Site::A,
        }
    }

    /// The site's place in an array with one item for each site.
    pub fn index(self) -> usize {
        self as usize
    }
}

impl std::fmt::Display for Site {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(["a", "b"][self.index()])
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the data sites are called a and b")]
pub struct UnknownSite;

impl std::str::FromStr for Site {
    type Err = UnknownSite;

    fn from_str(name: &str) -> Result<Site, UnknownSite> {
        Site::BOTH.into_iter().find(|site| site.to_string() == name).ok_or(UnknownSite)
    }
}

/// A process at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    Node(NodeId),
    Gateway(GatewayId),
    Witness(WitnessId),
}

impl Peer {
    pub const fn lane(self) -> Lane {
        match self {
            Peer::Node(id) => id.lane(),
            Peer::Gateway(id) => id.lane(),
            Peer::Witness(_) => Lane(0),
        }
    }

    /// A witness has only one lane.
    pub const fn with_lane(self, lane: Lane) -> Peer {
        match self {
            Peer::Node(id) => Peer::Node(id.with_lane(lane)),
            Peer::Gateway(id) => Peer::Gateway(id.with_lane(lane)),
            Peer::Witness(_) => self,
        }
    }

    /// The name of the whole process, as its certificate has it.
    pub const fn process(self) -> Peer {
        self.with_lane(Lane(0))
    }
}
