//! A volume's [`WriterStamp`], and the hold on it.

use serde::{Deserialize, Serialize};

use crate::types::fence::{ConnectionNonce, StampHold, WriterStamp};
use crate::types::outcome::Failure;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub(super) current: WriterStamp,
    hold: Option<StampHold>,
    /// The connection that has asked for `hold`, unless several have.
    holder: Option<ConnectionNonce>,
}

impl Stamp {
    /// See [`FenceChange::StartWriting`](crate::types::fence::FenceChange::StartWriting).
    pub(super) fn replace(
        &mut self,
        known: Option<WriterStamp>,
        stamp: WriterStamp,
        waited: Option<(WriterStamp, Option<StampHold>)>,
    ) -> Result<(), Failure> {
        let before = self.current;
        if waited.is_some_and(|(held, _)| held != before) {
            return Err(Failure::OldStamp(before));
        }
        if let Some(hold) = self.hold.filter(|hold| Some(*hold) > waited.and_then(|it| it.1)) {
            return Err(Failure::StampHeld(before, hold));
        }
        (self.current, self.hold) = (stamp, None);
        // Others rely on the change that ends a hold, so its own client must be checked too.
        let is_unopposed = waited.is_none() && known == Some(before);
        if is_unopposed { Ok(()) } else { Err(Failure::OldStamp(stamp)) }
    }

    pub(super) fn hold(&mut self, connection: ConnectionNonce, hold: StampHold) {
        let is_alone = self.hold.is_none() || self.holder == Some(connection);
        (self.holder, self.hold) = (is_alone.then_some(connection), self.hold.max(Some(hold)));
    }

    pub(super) fn release(&mut self, connection: ConnectionNonce) {
        self.hold = self.hold.filter(|_| self.holder != Some(connection));
    }
}
