//! The claims and requests for a seat of version 19 and before, and their translation in both directions.
//! Also the place where those versions hide a volume's renamings.
//!
//! A gateway and a log each learn of version 20 in their own time, so either may meet the other's form.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::policy::Renamings;
use super::{
    ClaimKind, ClaimTerms, Detachment, FenceChange, GrantId, Memory, NameHash, Newcomer,
    SeatRequest,
};
use crate::types::position::Index;

/// What a claim says of the guest that is migrated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// libvirt's hook has announced a migration.
    Announced,
    /// The guest's name for the volume has this grant.
    Named(GrantId),
}

/// Who asks for a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Taker {
    /// A host that has shown a claimed grant. The claim was the operator's word, so what it has read does not
    /// count. A handover waits as a process does if the holder has a lock, and is refused if that writes.
    Claimed { has_waited: bool },
    /// A local process. It is refused if the seat has been written since `first_use`, and is answered
    /// `Held` while the holder is connected, unless it `has_waited` for [`QUIET`](super::QUIET).
    Process {
        host: Option<String>,
        seat: Option<String>,
        first_use: Index,
        has_waited: bool,
        is_inherited: bool,
        /// It is also refused if the seat has changed hands since this entry.
        born: Option<Index>,
    },
    /// The same, for a guest of libvirt's hook that has been given the disk since its start. It gets a lock.
    Guest {
        host: Option<String>,
        seat: Option<String>,
        first_use: Index,
        has_waited: bool,
        born: Option<Index>,
    },
}

impl FenceChange {
    /// What says the same, or as much as it can. There is none for a change that version 19 has no use for.
    pub(crate) fn for_version_19(self) -> Option<FenceChange> {
        Some(match self {
            FenceChange::Join { applicant, born, .. } => FenceChange::Issue { applicant, born },
            FenceChange::Acquire { terms, .. } if terms.is_trial => return None,
            FenceChange::Acquire { applicant, terms, since, .. } => {
                let (is_handover, locks) = (terms.kind.is_handover(), terms.locks);
                let source = match (terms.kind, terms.guest, terms.memory) {
                    (ClaimKind::Handover, None, Memory::Of(grant)) => Some(Source::Named(grant)),
                    _ => terms.guest.filter(|_| is_handover).map(|_| Source::Announced),
                };
                match source {
                    Some(source) => FenceChange::Migration { applicant, locks, since, source },
                    None => FenceChange::DatedClaim { applicant, is_handover, locks, since },
                }
            }
            FenceChange::Occupy { token, request } => {
                let has_waited = request.was_quiet;
                let taker = match request.newcomer {
                    None => Taker::Claimed { has_waited },
                    Some(Newcomer { host, seat, first_use, born, locks: true, .. }) => {
                        Taker::Guest { host, seat, first_use, has_waited, born }
                    }
                    Some(Newcomer { host, seat, first_use, born, is_inherited, .. }) => {
                        Taker::Process { host, seat, first_use, has_waited, is_inherited, born }
                    }
                };
                FenceChange::Take { token, taker }
            }
            FenceChange::Present { .. } | FenceChange::EndHandovers { .. } => return None,
            other => other,
        })
    }

    /// The present form of a claim or a request for a seat that is logged `now`.
    pub(crate) fn for_version_20(&self, now: GrantId) -> FenceChange {
        let acquire = |applicant, terms, since| FenceChange::Acquire {
            applicant,
            terms,
            since,
            waited_since: None,
        };
        match self.clone() {
            FenceChange::Claim { applicant, is_handover, locks } => {
                acquire(applicant, ClaimTerms::by_hand(is_handover, locks), now)
            }
            FenceChange::DatedClaim { applicant, is_handover, locks, since } => {
                acquire(applicant, ClaimTerms::by_hand(is_handover, locks), since)
            }
            FenceChange::Migration { applicant, locks, since, source } => {
                let memory = match source {
                    Source::Named(grant) => Memory::Of(grant),
                    Source::Announced => Memory::Unmarked,
                };
                acquire(applicant, ClaimTerms { memory, ..ClaimTerms::by_hand(true, locks) }, since)
            }
            FenceChange::Take { token, taker } => {
                let locks = matches!(taker, Taker::Guest { .. });
                let is_inherited = matches!(taker, Taker::Process { is_inherited: true, .. });
                let (newcomer, was_quiet) = match taker {
                    Taker::Claimed { has_waited } => (None, has_waited),
                    Taker::Process { host, seat, first_use, has_waited, born, .. }
                    | Taker::Guest { host, seat, first_use, has_waited, born } => {
                        let (guest, run) = (None, None);
                        let who = Newcomer {
                            host,
                            seat,
                            guest,
                            locks,
                            first_use,
                            born,
                            is_inherited,
                            run,
                        };
                        (Some(who), has_waited)
                    }
                };
                let request = SeatRequest { newcomer, was_quiet, waited_since: None, reach: None };
                FenceChange::Occupy { token, request }
            }
            other => unreachable!("{other:?} has one form"),
        }
    }
}

/// Each of the three is the detachment of a host with this hash.
const RENAMINGS: [NameHash; 3] = [NameHash(1), NameHash(2), NameHash(3)];

impl Renamings {
    pub(super) fn hidden_in(detachments: &BTreeMap<NameHash, Detachment>) -> Renamings {
        let [last, kept_from, kept_until] =
            RENAMINGS.map(|it| detachments.get(&it).copied().unwrap_or_default());
        Renamings { last, kept_from, kept_until }
    }

    pub(super) fn hide_in(self, detachments: &mut BTreeMap<NameHash, Detachment>) {
        let all = RENAMINGS.into_iter().zip([self.last, self.kept_from, self.kept_until]);
        detachments.extend(all.filter(|(_, it)| *it != Detachment(0)));
    }
}

#[test]
fn renamings_count_the_same_whenever_the_upgrade_is_finalised() {
    use super::{AttachmentEpoch, Revocations};
    use crate::types::version::Version;
    for finalised_at in 0..=4 {
        let (mut revoked, mut heard) = (Revocations::default(), Revocations::default());
        for (at, (keeps_hosts, oldest)) in
            (1..).zip([(true, 0), (false, 20), (true, 20), (true, 20)])
        {
            let in_force = if at > finalised_at { Version::TAGGED } else { Version::SAFEGUARDS };
            let stale = revoked.unattached(NameHash(9));
            revoked.add_renaming(AttachmentEpoch(10 * at), keeps_hosts, in_force);
            heard.merge(&revoked);
            assert_eq!((heard.last_renaming().0, heard.oldest_kept_epoch().0), (10 * at, oldest));
            assert!(
                heard.revokes(stale, None) && !heard.revokes(heard.unattached(NameHash(9)), None)
            );
            assert_eq!(Version::needed_by(&revoked) == Version::TAGGED, at > finalised_at);
        }
    }
}
