//! The gateways' requests that have been applied and might yet be sent again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::ids::{GatewayId, Incarnation};
use crate::types::outcome::{Description, Failure};
use crate::types::position::{Fingerprint, Origin, RequestId};
use crate::util::prefetch::{prefetch_front, rewind};
use crate::util::tables::{SmallMap, SmallVec};

/// How many runs of one gateway are remembered. A dead run's requests may arrive among those of the
/// live one, which is forgotten only if this many others come between two of its own.
const RUNS_MAX: usize = 8;

/// What a gateway is told of its entry, besides that it has committed.
pub(crate) type Verdict = Result<Option<Description>, Failure>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RequestHistories(SmallMap<GatewayId, Runs>);

/// Those of one gateway. The run that was heard last comes first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Runs(pub(super) SmallVec<RequestHistory, 1>);

impl RequestHistories {
    #[inline]
    pub(super) fn prefetch(&self) {
        let first = self.0.values().next().and_then(|runs| runs.0.first());
        first.inspect(|it| prefetch_front(&it.ids));
    }

    pub(super) fn of(&mut self, origin: Origin) -> &mut RequestHistory {
        self.keeping(origin, if mutants::active(Mutant::ForgetOtherRuns) { 1 } else { RUNS_MAX })
    }

    /// Forgets the gateway's other runs, as format 12 did.
    pub(super) fn of_only(&mut self, origin: Origin) -> &mut RequestHistory {
        self.keeping(origin, 1)
    }

    fn keeping(&mut self, origin: Origin, runs_max: usize) -> &mut RequestHistory {
        let Origin { gateway, incarnation, .. } = origin;
        let Runs(runs) = self.0.get_or_insert_with(gateway, Runs::default);
        match runs.iter().position(|run| run.incarnation == incarnation) {
            Some(0) => {}
            Some(at) => runs[..=at].rotate_right(1),
            None => {
                runs.truncate(runs_max - 1);
                runs.reserve_exact(1);
                runs.insert(0, RequestHistory { incarnation, ..RequestHistory::default() });
            }
        }
        &mut runs[0]
    }
}

/// Those of one run of one gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RequestHistory {
    pub(super) incarnation: Incarnation,
    pub(super) low_water: RequestId,
    /// In ascending order, which is nearly that of their arrival.
    pub(super) ids: VecDeque<(RequestId, Fingerprint)>,
    /// For those of `ids` that are changes of fences, or writes in doubt. A repeat gets the same verdict.
    pub(super) verdicts: Vec<(RequestId, Verdict)>,
}

impl RequestHistory {
    /// Says whether a request is new, and not a repeat. It fails if it can be shown to be neither.
    /// A gateway that has not gone back waits for no answer below its low-water mark.
    pub(super) fn is_new(&mut self, origin: Origin) -> Result<bool, Failure> {
        if origin.low_water > self.low_water {
            self.low_water = origin.low_water;
            while self.ids.pop_front_if(|(id, _)| *id < origin.low_water).is_some() {}
            rewind(&mut self.ids);
            self.verdicts.retain(|(id, _)| *id >= origin.low_water);
        }
        match self.find(origin.id) {
            Err(_) if origin.id >= self.low_water => Ok(true),
            Ok(at) if self.ids[at].1 == origin.fingerprint => Ok(false),
            _ => Err(Failure::IdReused),
        }
    }

    pub(super) fn note(&mut self, origin: Origin) {
        match self.find(origin.id) {
            Ok(at) => self.ids[at].1 = origin.fingerprint,
            Err(at) if at == self.ids.len() => self.ids.push_back((origin.id, origin.fingerprint)),
            Err(at) => self.ids.insert(at, (origin.id, origin.fingerprint)),
        }
    }

    fn find(&self, id: RequestId) -> Result<usize, usize> {
        match self.ids.back() {
            Some((last, _)) if id <= *last => self.ids.binary_search_by_key(&id, |it| it.0),
            _ => Err(self.ids.len()),
        }
    }

    /// Makes a `change` unless it is a repeat, and returns the verdict that it had when it was made.
    pub(super) fn once(&mut self, origin: Origin, change: impl FnOnce() -> Verdict) -> Verdict {
        if self.is_new(origin)? {
            self.note(origin);
            self.verdicts.push((origin.id, change()));
        }
        self.verdict(origin).unwrap_or(Err(Failure::IdReused))
    }

    pub(super) fn verdict(&self, origin: Origin) -> Option<Verdict> {
        self.verdicts.iter().rfind(|(id, _)| *id == origin.id).map(|(_, verdict)| *verdict)
    }
}
