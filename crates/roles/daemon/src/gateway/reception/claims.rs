//! Claims all the seats of a guest together, although each volume has a log of its own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::task::{JoinSet, spawn_local};
use twinsite_nbd::{Caller, Origin, Refusal};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{
    ClaimKind, ClaimTerms, Fenced, Grant, GuestId, Memory, Role, RunId,
};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::version::Version;

use super::Reception;
use super::departures::end_paths;
use super::handshake::{refusal, seat_of};
use crate::gateway::backend::Target;
use crate::gateway::records::{Guest, Key};

/// How often a guest's disks are claimed while another start keeps taking some.
const ROUNDS_MAX: u32 = 8;

/// A seat that a guest writes, and the names by which it does.
pub(super) struct Wanted {
    pub(super) target: Target,
    pub(super) seat: Option<String>,
    pub(super) names: Vec<String>,
    memory: Memory,
    follows: Option<RunId>,
    /// The run that the memory comes from had this disk without a claim, so no log can judge its restore.
    is_unlisted: bool,
}

impl Wanted {
    fn claim(&self, terms: ClaimTerms) -> Identity {
        let kind = match terms.kind {
            ClaimKind::Restore { .. } if self.is_unlisted => ClaimKind::Unattended,
            kind => kind,
        };
        let terms = ClaimTerms { kind, memory: self.memory, follows: self.follows, ..terms };
        Identity::Claim { seat: self.seat.clone(), terms, is_remote: false }
    }

    fn refusal(&self, failure: Failure) -> Refusal {
        refusal(failure).about(&self.names[0])
    }
}

impl Reception {
    /// Every gateway puts them in the same order. A name that is unknown fails before anybody is fenced.
    pub(super) async fn seats_of(
        &self,
        guests: &[Guest],
        host: Option<&str>,
    ) -> Result<Vec<Wanted>, Refusal> {
        let names =
            guests.iter().flat_map(|guest| guest.written().map(|it| (it, guest.seat_on(it))));
        let mut seats = self.resolve_all(names, host).await?;
        let mark = Vec::from_iter(guests.iter().flat_map(|it| &it.mark));
        let grant_for = |seat: &Wanted| {
            let those = mark.iter().filter(|it| it.volume == seat.target.address.volume);
            those.map(|it| it.id).max()
        };
        let follows = guests.iter().find_map(|it| it.follows);
        let is_handover = guests.iter().any(|it| it.claim_kind().is_handover());
        // A migration may take the guest to new volumes, of which its mark says nothing.
        if seats.iter().any(|it| grant_for(it).is_some()) || follows.is_some() && !is_handover {
            for seat in &mut seats {
                // A run that has no id may have had a shareable disk without any place in its log.
                let is_shareable = |it: &Guest| it.shareable.contains(&seat.names[0]);
                let may_be_unlisted = follows.is_none() && guests.iter().any(is_shareable);
                seat.is_unlisted = may_be_unlisted && grant_for(seat).is_none();
                let unnamed = if may_be_unlisted { Memory::Unmarked } else { Memory::Plugged };
                (seat.memory, seat.follows) =
                    (grant_for(seat).map_or(unnamed, Memory::Of), follows);
            }
        }
        Ok(seats)
    }

    /// Whether the logs still list this run of a guest: on the claimed disks that it has, or else on those that
    /// it has had, and on the one that it opens again. A run from before version 21 has only the first to show.
    pub(super) async fn is_latest_run(
        &self,
        guest: &Guest,
        (process, opened): &Key,
        host: Option<&str>,
    ) -> bool {
        let records = self.records().of(*process).into_iter();
        let claimed = records.filter(|it| it.1.role == Role::Claimed).map(|it| (it.0, it.1.grant));
        let claims = Some(BTreeMap::from_iter(claimed)).filter(|it| !it.is_empty());
        let mut claims = claims.unwrap_or_else(|| guest.claims.clone());
        if claims.is_empty() && guest.run.is_none() {
            return false;
        }
        claims.extend(guest.claims.get(opened).map(|it| (opened.clone(), *it)));
        let names = claims.keys().map(|it| (it, guest.seat_on(it)));
        let Ok(mut seats) = self.resolve_all(names, host).await else { return false };
        for seat in &mut seats {
            (seat.memory, seat.follows) = (Memory::Of(claims[&seat.names[0]].id), guest.run);
        }
        self.try_claims(&seats, guest.id(), ClaimKind::Handover).await.is_ok()
    }

    async fn resolve_all(
        &self,
        names: impl Iterator<Item = (&String, Option<String>)>,
        host: Option<&str>,
    ) -> Result<Vec<Wanted>, Refusal> {
        let (mut seats, caller) = (BTreeMap::new(), Caller { host, origin: Origin::Unix(None) });
        for (text, given) in names {
            let (name, target) = self.resolve(text, caller).await.map_err(|it| it.about(text))?;
            let seat = seat_of(&name).or(given);
            let new = Wanted {
                target,
                seat: seat.clone(),
                names: Vec::new(),
                memory: Memory::Unmarked,
                follows: None,
                is_unlisted: false,
            };
            seats.entry((name.volume, seat)).or_insert(new).names.push(text.clone());
        }
        Ok(seats.into_values().collect())
    }

    /// Those that name a shared volume and no seat. There are none while the gateway may go back to a
    /// release that would not know a guest's seat.
    pub(super) async fn shared_among(
        &self,
        names: impl Iterator<Item = &String>,
        host: Option<&str>,
    ) -> Result<Vec<String>, Refusal> {
        let has_seats = self.in_force.get() >= Version::TAGGED;
        let names = names.filter(|it| has_seats && !it.contains('/')).map(|it| (it, None));
        let wanted = self.resolve_all(names, host).await?;
        let shared = self.try_each(&wanted, ClaimTerms::default()).await?;
        Ok(shared.into_iter().flat_map(|at| wanted[at].names.clone()).collect())
    }

    /// Fails if any of the claims would, and fences nobody.
    pub(super) async fn try_claims(
        &self,
        wanted: &[Wanted],
        guest: GuestId,
        kind: ClaimKind,
    ) -> Result<(), Refusal> {
        self.try_each(wanted, terms(guest, kind)).await.map(drop)
    }

    /// Returns the places of those that have no holder, because their volumes are shared. The trials run at
    /// once, since each may wait some seconds for a holder to leave.
    async fn try_each(&self, wanted: &[Wanted], terms: ClaimTerms) -> Result<Vec<usize>, Refusal> {
        let (mut trials, mut shared) = (JoinSet::new(), Vec::new());
        for (at, it) in wanted.iter().enumerate() {
            let (lane, target) = (self.lane_of(&it.target).clone(), it.target.clone());
            let trial = it.claim(ClaimTerms { is_trial: true, ..terms });
            trials.spawn_local(async move { (at, lane.connect(target, trial, None).await.err()) });
        }
        while let Some(verdict) = trials.join_next().await {
            match verdict.expect("a trial does not panic") {
                (_, None) => {}
                (at, Some(Failure::Shared)) => shared.push(at),
                (at, Some(failure)) => return Err(wanted[at].refusal(failure)),
            }
        }
        Ok(shared)
    }

    /// Returns the grant of each seat. If it fails, it gives up those that it has got.
    pub(super) async fn claim_all(
        &self,
        wanted: &[Wanted],
        guest: GuestId,
        kind: ClaimKind,
    ) -> Result<Vec<Option<Grant>>, Refusal> {
        if wanted.len() > 1 {
            self.try_claims(wanted, guest, kind).await?;
        }
        let mut grants = vec![None; wanted.len()];
        let claimed = self.claim_in_rounds(wanted, terms(guest, kind), &mut grants).await;
        for (Wanted { target, seat, names, .. }, grant) in wanted.iter().zip(&grants) {
            match (grant, &claimed) {
                (Some(_), Ok(())) => {
                    tracing::info!(?kind, "{} has been claimed for guest {guest}", names[0])
                }
                (Some(grant), Err(_)) => {
                    let lane = self.lane_of(target).clone();
                    spawn_local(end_paths(lane, target.clone(), seat.clone(), *grant, None));
                }
                (None, _) => {}
            }
        }
        claimed.map(|()| grants)
    }

    /// No log orders the claims of several volumes. So whoever finds that it has lost one claims them all
    /// again, and the start that makes the last claim has every disk.
    async fn claim_in_rounds(
        &self,
        wanted: &[Wanted],
        terms: ClaimTerms,
        grants: &mut [Option<Grant>],
    ) -> Result<(), Refusal> {
        for round in 1..=ROUNDS_MAX {
            let began = Instant::now();
            for (it, grant) in wanted.iter().zip(&mut *grants) {
                *grant = match self.connect(&it.target, it.claim(terms), None).await {
                    Ok((_, accepted)) => accepted.grant,
                    Err(Failure::Shared) => None,
                    Err(failure) => return Err(it.refusal(failure)),
                };
            }
            if terms.kind.is_handover() || self.holds_all(wanted, grants).await? {
                return Ok(());
            }
            let longest = (began.elapsed() * (1 << round)).min(Duration::from_secs(2));
            tokio::time::sleep(longest.mul_f64(rand::random())).await;
        }
        Err(Refusal::Other("another start keeps claiming them; start the guest only once".into()))
    }

    /// Whether all the grants were still valid when the last was issued.
    async fn holds_all(
        &self,
        wanted: &[Wanted],
        grants: &[Option<Grant>],
    ) -> Result<bool, Refusal> {
        for (it, grant) in wanted.iter().zip(grants).rev().skip(1) {
            let Some(grant) = *grant else { continue };
            match self
                .connect(&it.target, Identity::Token { seat: it.seat.clone(), grant }, None)
                .await
            {
                Ok(_) => {}
                Err(Failure::Fenced(Fenced::Replaced)) => return Ok(false),
                Err(failure) => return Err(it.refusal(failure)),
            }
        }
        Ok(true)
    }
}

fn terms(guest: GuestId, kind: ClaimKind) -> ClaimTerms {
    ClaimTerms { kind, guest: Some(guest), locks: true, ..ClaimTerms::default() }
}
