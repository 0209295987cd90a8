//! Sharing a joiner's free space among the groups that catch up on it.
//!
//! A disk is admitted only with all its lanes, and staging gives its room back only then. Groups that
//! each had room for some of their lanes could therefore all stop half way. So each source says what
//! it needs before it sends data, and the lanes add those **claims** up by group. A group is granted
//! room for all its lanes or for none. Every lane decides that by the same rule from the same claims.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::scheduler::Importance;
use crate::types::ids::GroupId;
use crate::types::resync::{RoomVerdict, RoomWanted};
use crate::types::time::Instant;

/// Where room is short, a claim waits this long for those of the other lanes and groups. The nodes of
/// a site that returns then also grant their room to the same groups.
const GATHERING: Duration = Duration::from_secs(1);

/// Room is not short if all claims together take at most one part in this many of it, for each lane.
const PLENTY_PARTS: u64 = 4;

/// Staged blocks take their space only at a checkpoint. So as much as this of what a group has staged
/// still counts against the groups behind it.
const UNWRITTEN_MAX: u64 = 1 << 30;

/// A source tells its need only now and then, while what it stages takes room at once. So a group that has
/// begun may seem not to fit, and keeps its room for this long while its sources say what they really need.
const GRACE: Duration = Duration::from_secs(2);

/// How often the room is shared out again.
const PERIOD: Duration = Duration::from_millis(100);

pub(in crate::node) type RoomClaims = BTreeMap<GroupId, Claim>;

/// What a group needs in one lane, or in several together.
#[derive(Clone, Copy, Debug)]
pub(in crate::node) struct Claim {
    wanted: RoomWanted,
    /// The most bytes that it has wanted.
    peak: u64,
    importance: Importance,
    /// Numbers the grants, since a group that has begun keeps its room.
    grant: Option<u64>,
}

impl Claim {
    fn plus(self, other: Claim) -> Claim {
        let bytes = self.wanted.bytes.saturating_add(other.wanted.bytes);
        Claim {
            wanted: RoomWanted {
                bytes,
                gives_way: self.wanted.gives_way && other.wanted.gives_way,
            },
            peak: self.peak.saturating_add(other.peak),
            importance: self.importance.min(other.importance),
            grant: self.grant.into_iter().chain(other.grant).min(),
        }
    }
}

struct OwnClaim {
    claim: Claim,
    made: Instant,
    last_fitted: Instant,
    verdict: RoomVerdict,
}

#[derive(Default)]
pub(in crate::node) struct Room {
    /// At most one for each replica of the lane.
    own: BTreeMap<GroupId, OwnClaim>,
    /// The same claims, as the other lanes are told them.
    told: Arc<RoomClaims>,
    others: Vec<Arc<RoomClaims>>,
    /// The bytes of all the claims that this lane knows of.
    claimed: u64,
    next_sharing: Instant,
}

impl Room {
    pub(in crate::node) fn claims(&self) -> Arc<RoomClaims> {
        self.told.clone()
    }

    pub(in crate::node) fn hear_other_lanes(
        &mut self,
        lanes: impl Iterator<Item = Arc<RoomClaims>>,
    ) {
        self.others.clear();
        self.others.extend(lanes);
    }

    /// Makes or changes the group's claim. A new one is granted at once if there is plenty `free`.
    pub(super) fn claim(
        &mut self,
        now: Instant,
        group: GroupId,
        (wanted, importance): (RoomWanted, Importance),
        free: u64,
    ) -> RoomVerdict {
        let (peak, grant) =
            self.own.get(&group).map_or((0, None), |it| (it.claim.peak, it.claim.grant));
        let claim = Claim { wanted, peak: peak.max(wanted.bytes), importance, grant };
        self.claimed = self.claimed.saturating_add(claim.peak - peak);
        let verdict = if self.is_plenty(free) { RoomVerdict::Granted } else { RoomVerdict::Queued };
        let fresh = OwnClaim { claim, made: now, last_fitted: now, verdict };
        let own = self.own.entry(group).or_insert(fresh);
        own.claim = claim;
        if grant.is_none() && own.verdict == RoomVerdict::Granted && now.since(own.made) < GATHERING
        {
            own.verdict = verdict;
        }
        own.verdict
    }

    pub(in crate::node) fn release(&mut self, group: GroupId) {
        self.own.remove(&group);
    }

    fn is_plenty(&self, free: u64) -> bool {
        self.claimed <= free / PLENTY_PARTS / (self.others.len() as u64 + 1)
    }

    /// Each group's claim over all lanes, in the order in which they get room.
    fn queue(&self) -> Vec<(GroupId, Claim)> {
        let mut sums = RoomClaims::from_iter(self.own.iter().map(|(group, it)| (*group, it.claim)));
        for (group, lane) in self.others.iter().flat_map(|claims| claims.iter()) {
            sums.entry(*group).and_modify(|sum| *sum = sum.plus(*lane)).or_insert(*lane);
        }
        let mut queue = Vec::from_iter(sums);
        queue.sort_by_key(|(_, it)| {
            (it.wanted.gives_way, it.grant.unwrap_or(u64::MAX), it.importance)
        });
        queue
    }

    /// Shares the `free` bytes out, if that is due. Returns the groups whose verdict has changed.
    pub(in crate::node) fn tick(&mut self, now: Instant, free: u64) -> Vec<GroupId> {
        let mut changed = Vec::new();
        if now < self.next_sharing {
            return changed;
        }
        self.next_sharing = now + PERIOD;
        let queue = self.queue();
        self.claimed = queue.iter().fold(0, |sum, (_, it)| sum.saturating_add(it.peak));
        let mut last_grant = queue.iter().filter_map(|(_, it)| it.grant).max().unwrap_or(0);
        let (is_plenty, mut unclaimed) = (self.is_plenty(free), free);
        for (group, Claim { wanted: RoomWanted { bytes, gives_way }, peak, grant, .. }) in queue {
            let fits = bytes <= unclaimed;
            let holds = (fits || grant.is_some()) && !gives_way;
            if holds {
                unclaimed = unclaimed.saturating_sub(peak.min(bytes.saturating_add(UNWRITTEN_MAX)));
                last_grant += 1;
            }
            let Some(own) = self.own.get_mut(&group) else { continue };
            let has_gathered = grant.is_some() || now.since(own.made) >= GATHERING;
            if fits {
                own.last_fitted = now;
            }
            let keeps = fits || own.claim.grant.is_some() && now.since(own.last_fitted) < GRACE;
            own.claim.grant =
                (holds && has_gathered && keeps).then_some(grant.unwrap_or(last_grant));
            let verdict = match fits {
                true if has_gathered || is_plenty => RoomVerdict::Granted,
                false if bytes > free => RoomVerdict::TooLittle,
                _ => RoomVerdict::Queued,
            };
            if std::mem::replace(&mut own.verdict, verdict) != verdict {
                changed.push(group);
            }
        }
        self.told = Arc::new(self.own.iter().map(|(group, it)| (*group, it.claim)).collect());
        changed
    }
}

#[test]
fn a_group_that_has_begun_loses_its_room_only_if_it_goes_on_not_fitting() {
    let (mut room, mut now) = (Room::default(), Instant(0));
    for (group, bytes) in [(0, 11), (1, 4)] {
        let wanted = RoomWanted { bytes, gives_way: false };
        room.claim(now, GroupId(group), (wanted, Importance::default()), 12);
    }
    let mut granted_after = |span: Duration, free| {
        for _ in 0..span.as_millis() / PERIOD.as_millis() {
            now = now + PERIOD;
            room.tick(now, free);
        }
        [0, 1].map(|group| room.own[&GroupId(group)].verdict == RoomVerdict::Granted)
    };
    assert_eq!(granted_after(GATHERING, 12), [true, false]);
    assert_eq!(granted_after(GRACE / 2, 10), [false, false]);
    assert_eq!(granted_after(PERIOD, 11), [true, false]);
    assert_eq!(granted_after(GRACE * 2, 10), [false, true]);
}
