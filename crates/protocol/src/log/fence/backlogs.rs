//! The writers whose gateways hold requests back, and whether a newcomer waits for those.
//!
//! The list only carries word between two gateways: see `gateway/hosts/backlog.rs`. No verdict on a write or
//! a seat depends on it. So it is not stored, and the gateways repeat what a restart has lost.

use super::{Fences, Now};
use crate::types::fence::{
    Authority, BacklogStep, ConnectionNonce, FencingToken, SEATS_MAX, SeatId,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;

const BACKLOGS_MAX: usize = 4 * SEATS_MAX;

#[derive(Clone, Debug)]
struct Backlog {
    connection: ConnectionNonce,
    seat: SeatId,
    grant: Option<Index>,
    is_awaited: bool,
}

/// The one that was reported last comes last.
#[derive(Clone, Debug, Default)]
pub(super) struct Backlogs(Vec<Backlog>);

impl Backlogs {
    /// The seat has changed hands, so its backlogs will never land.
    pub(super) fn forget(&mut self, seat: SeatId) {
        self.0.retain(|it| it.seat != seat);
    }

    fn take(&mut self, connection: ConnectionNonce) -> Option<Backlog> {
        self.0.extract_if(.., |it| it.connection == connection).next()
    }

    fn add(&mut self, backlog: Backlog) {
        if self.0.len() == BACKLOGS_MAX {
            self.0.remove(0);
        }
        self.0.push(backlog);
    }
}

impl Fences {
    pub(crate) fn has_backlogs(&self) -> bool {
        !self.backlogs.0.is_empty()
    }

    pub(super) fn step_backlog(
        &mut self,
        now: Now,
        gateway: GatewayId,
        token: FencingToken,
        step: BacklogStep,
    ) -> Result<(), Failure> {
        let (seat, grant) = match self.for_seats(token)?.authority {
            Authority::Granted { seat, grant, .. } => (seat, Some(grant)),
            _ => (SeatId::NONE, None),
        };
        let is_rival = |it: &Backlog| it.seat == seat && it.grant != grant;
        let is_held = match step {
            BacklogStep::Report(_) if self.is_shared() && seat == SeatId::NONE => {
                return Err(Failure::Shared);
            }
            BacklogStep::Report(connection) => {
                let is_awaited = self.backlogs.take(connection).is_some_and(|it| it.is_awaited);
                self.check_writer(now, gateway, token)?.then_some(()).ok_or(Failure::NotSeated)?;
                self.backlogs.add(Backlog { connection, seat, grant, is_awaited });
                is_awaited
            }
            BacklogStep::Clear(connection) => {
                self.backlogs.take(connection);
                false
            }
            BacklogStep::AtWork(connection) => {
                self.backlogs.take(connection);
                if self.check_writer(now, gateway, token)? {
                    self.seats_mut().note_write(now.index, token.authority);
                }
                false
            }
            BacklogStep::Await { is_first } => {
                let rivals = self.backlogs.0.iter_mut().filter(|it| is_rival(it));
                rivals.for_each(|it| it.is_awaited |= is_first);
                self.backlogs.0.iter().any(|it| is_rival(it) && it.is_awaited)
            }
            BacklogStep::GiveUp => {
                self.backlogs.0.retain(|it| !(is_rival(it) && it.is_awaited));
                false
            }
        };
        if is_held { Err(Failure::Held) } else { Ok(()) }
    }
}
