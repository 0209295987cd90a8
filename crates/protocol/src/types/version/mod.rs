//! The one number that stands for all messages, stored records and rules. See `docs/dev/formats.md`.
//!
//! A deployment has one version **in force**, which rises only when the operator finalises an
//! upgrade. The one rule: nothing of a version is sent or stored until that version is in force.

mod needs;

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::types::validate::{Validate, Validity, require};
use crate::util::codec::Codec;

/// Every variant that a version after the first has added, by the names that serde gives it and its
/// enum. A new field is marked [`since_21`](crate::util::since_21) instead.
pub const ADDITIONS: &[Addition] = &[
    (Version(18), "Entry", "Version"),
    (Version(18), "LogVersion", "Raised"),
    (Version(18), "ViewMessage", "Version"),
    (Version::SNAPSHOTS, "Entry", "Snapshot"),
    (Version::SNAPSHOTS, "Entry", "LockSnapshot"),
    (Version::SNAPSHOTS, "Entry", "DeleteSnapshot"),
    (Version::SNAPSHOTS, "Entry", "CompareLayer"),
    (Version::SNAPSHOTS, "Entry", "Rollback"),
    (Version::SNAPSHOTS, "Entry", "Clone"),
    (Version::SNAPSHOTS, "DirtyLogStep", "CompareLevel"),
    (Version::SNAPSHOTS, "StagingStep", "Follow"),
    (Version::SNAPSHOTS, "GroupMessage", "Snapshot"),
    (Version::SNAPSHOTS, "Request", "MapWritten"),
    (Version::SNAPSHOTS, "GatewayOrder", "Snapshots"),
    (Version::SNAPSHOTS, "GatewayOrder", "Revive"),
    (Version::SNAPSHOTS, "Attachment", "Renamed"),
    (Version::SAFEGUARDS, "LogVersion", "WithAuthors"),
    (Version::SAFEGUARDS, "Taker", "Guest"),
    (Version::SAFEGUARDS, "StoredMarks", "All"),
    (Version::SAFEGUARDS, "Request", "Flush"),
    (Version::SAFEGUARDS, "ImageAge", "Shorter"),
    (Version::SAFEGUARDS, "FenceChange", "Backlog"),
    (Version::SAFEGUARDS, "FenceChange", "DatedClaim"),
    (Version::SAFEGUARDS, "FenceChange", "Migration"),
    (Version::SAFEGUARDS, "ResyncMessage", "Reserve"),
    (Version::SAFEGUARDS, "ResyncMessage", "Reserved"),
    (Version::SAFEGUARDS, "ResyncMessage", "LastWrites"),
    (Version::SAFEGUARDS, "ReplicaAddition", "Restores"),
    (Version::SAFEGUARDS, "StagingStep", "LastWrites"),
    (Version::SAFEGUARDS, "StagingStep", "SealWithLastWrites"),
    (Version::TAGGED, "Message", "CalmHeartbeat"),
    (Version::TAGGED, "Message", "Late"),
    (Version::TAGGED, "Fenced", "Stale"),
    (Version::TAGGED, "Fenced", "CutOff"),
    (Version::TAGGED, "FenceChange", "Replies"),
    (Version::TAGGED, "Failure", "Occupied"),
    (Version::TAGGED, "Entry", "Sites"),
    (Version::TAGGED, "Entry", "Cut"),
    (Version::TAGGED, "Authority", "Host"),
    (Version::TAGGED, "Fenced", "Reserved"),
    (Version::TAGGED, "FenceChange", "Connect"),
    (Version::TAGGED, "FenceChange", "Reserve"),
    (Version::TAGGED, "Request", "Reservations"),
    (Version::TAGGED, "Outcome", "Reservations"),
    (Version::TAGGED, "Failure", "Late"),
    (Version::TAGGED, "Failure", "Bounced"),
    (Version::TAGGED, "Failure", "SiteHeld"),
    (Version::TAGGED, "Failure", "BadReservation"),
    (Version::TAGGED, "ViewMessage", "Cut"),
    (Version::TAGGED, "Request", "DatedRead"),
    (Version::TAGGED, "GroupMessage", "RollCall"),
    (Version::TAGGED, "FenceChange", "Join"),
    (Version::TAGGED, "FenceChange", "Acquire"),
    (Version::TAGGED, "FenceChange", "Occupy"),
    (Version::TAGGED, "FenceChange", "Present"),
    (Version::TAGGED, "FenceChange", "EndHandovers"),
    (Version::TAGGED, "Entry", "GroupSnapshot"),
    (Version::TAGGED, "NodeOrder", "WriteBack"),
    (Version::TAGGED, "GatewayOrder", "Host"),
    (Version::TAGGED, "GatewayOrder", "Portals"),
    (Version::TAGGED, "Resume", "AutoAfter"),
    (Version::TAGGED, "PromotionRefused", "OtherImages"),
    (Version::TAGGED, "GroupMessage", "Needs"),
    (Version::TAGGED, "GroupMessage", "Turn"),
    (Version::TAGGED, "GatewayOrder", "LimitWrites"),
    (Version::TAGGED, "ResyncMessage", "LacksRoom"),
    (Version::FACTS, "FenceChange", "Answers"),
    (Version::FACTS, "Authority", "HostWrite"),
    (Version::FACTS, "RepliesStep", "Presumed"),
    (Version::FACTS, "Failure", "Unsettled"),
    (Version::FACTS, "GroupMessage", "Inquiry"),
    (Version::FACTS, "GroupMessage", "Pass"),
    (Version::FACTS, "Failure", "OutOfScope"),
    (Version::FACTS, "ViewMessage", "Await"),
    (Version::FACTS, "ResyncMessage", "GiveBack"),
    (Version::FACTS, "Turn", "GiveBack"),
    (Version::FACTS, "ClaimKind", "Unattended"),
    (Version::FACTS, "Figure", "UpTo"),
    (Version::FACTS, "Figure", "Replaced"),
    (Version::FACTS, "Figure", "Doubtful"),
    (Version::FACTS, "Entry", "EndMuster"),
    (Version::FACTS, "FenceChange", "Muster"),
    (Version::FACTS, "GroupMessage", "Muster"),
    (Version::FACTS, "GroupMessage", "Aborted"),
    (Version::FACTS, "Failure", "Mustering"),
];

/// What to tell an operator who tries to run this build beside one from before [`Version::OLDEST`].
pub const ROUTE: &str = "a rolling upgrade goes through the last release, which must be finalised; \
                         to upgrade directly, stop every process first";

pub type Addition = (Version, &'static str, &'static str);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Version(pub u16);

impl Version {
    /// That of a log which has never been raised, and of a value that any release can read.
    pub const FIRST: Version = Version(17);
    pub const SNAPSHOTS: Version = Version(18);
    pub const SAFEGUARDS: Version = Version(19);
    pub const TAGGED: Version = Version(20);
    pub const FACTS: Version = Version(21);
    /// No process runs at an earlier version. Those live on only as the rules of old logs.
    pub const OLDEST: Version = Version::TAGGED;
    pub const NEWEST: Version = Version(21);

    /// How whatever is off the path of I/O is encoded while this version is in force.
    pub fn codec(self) -> Codec {
        if self < Version::TAGGED { Codec::Compact } else { Codec::Tagged }
    }

    /// The version that a build must know in order to read `value`: the latest of the [`ADDITIONS`],
    /// the new fields and the versions that occur in it.
    pub fn needed_by(value: &impl Serialize) -> Version {
        needs::of(value, ADDITIONS)
    }
}

impl Default for Version {
    fn default() -> Version {
        Version::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Validate for Version {
    fn validate(&self) -> Validity {
        require(*self <= Version::NEWEST, "this build does not know that version")
    }
}

/// The versions at which a process can work: from the one that it knows to be in force, to the
/// newest that its build knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub const ALL: Versions = Versions { oldest: Version::OLDEST, newest: Version::NEWEST };

    pub const fn only(version: Version) -> Versions {
        Versions { oldest: version, newest: version }
    }

    /// The newest version that both can work at.
    pub fn agree(self, theirs: Versions) -> Result<Version, Disagreement> {
        let newest = self.newest.min(theirs.newest);
        let is_shared = newest >= self.oldest.max(theirs.oldest);
        is_shared.then_some(newest).ok_or(Disagreement { ours: self, theirs })
    }
}

/// Two processes have no version in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.between("this process", "the peer"))]
pub struct Disagreement {
    pub ours: Versions,
    pub theirs: Versions,
}

impl Disagreement {
    /// Says which of the two must be upgraded.
    pub fn between(self, us: &str, them: &str) -> String {
        let mut both = [(us, self.ours), (them, self.theirs)];
        both.sort_by_key(|(_, versions)| versions.newest);
        match both {
            [(older, Versions { newest, .. }), _] if newest < Version::OLDEST => {
                format!("{older} runs twinsite 0.4.1 or earlier, and {ROUTE}")
            }
            [(older, Versions { newest, .. }), (newer, Versions { oldest, .. })] => format!(
                "{older} knows no version after {newest}, and version {oldest} is in force at \
                 {newer}; upgrade {older}"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_ranges_agree_on_their_newest_common_version_or_name_the_older_end() {
        let range = |oldest, newest| Versions { oldest: Version(oldest), newest: Version(newest) };
        assert_eq!(range(17, 19).agree(range(17, 18)), Ok(Version(18)));
        assert_eq!(range(17, 18).agree(range(18, 20)), Ok(Version(18)));
        let refusal = |ours: Versions, theirs| ours.agree(theirs).unwrap_err().to_string();
        assert!(refusal(range(21, 21), range(17, 20)).ends_with("upgrade the peer"));
        assert!(refusal(range(20, 20), range(21, 22)).ends_with("upgrade this process"));
        assert!(refusal(Versions::ALL, range(18, 19)).contains(ROUTE));
    }
}
