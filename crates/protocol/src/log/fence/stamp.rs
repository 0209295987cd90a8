//! A volume's [`WriterStamp`], and the hold on it.

use serde::{Deserialize, Serialize};

use crate::types::fence::{ConnectionNonce, StampHold, WriterStamp};
use crate::types::outcome::Failure;
use crate::types::validate::{Validate, Validity, at_most};

const HOLDERS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub(super) current: WriterStamp,
    hold: Option<StampHold>,
    /// The connections that have asked for `hold`, and not released it. A full list may lack some, so it stays.
    holders: Vec<ConnectionNonce>,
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
        *self = Stamp { current: stamp, ..Stamp::default() };
        // Others rely on the change that ends a hold, so its own client must be checked too.
        let is_unopposed = waited.is_none() && known == Some(before);
        if is_unopposed { Ok(()) } else { Err(Failure::OldStamp(stamp)) }
    }

    pub(super) fn hold(&mut self, connection: ConnectionNonce, hold: StampHold) {
        self.hold = self.hold.max(Some(hold));
        if self.holders.len() < HOLDERS_MAX && !self.holders.contains(&connection) {
            self.holders.push(connection);
        }
    }

    pub(super) fn release(&mut self, connection: ConnectionNonce) {
        if self.holders.len() < HOLDERS_MAX {
            self.holders.retain(|it| *it != connection);
            self.hold = self.hold.filter(|_| !self.holders.is_empty());
        }
    }
}

impl Validate for Stamp {
    fn validate(&self) -> Validity {
        at_most(self.holders.len(), HOLDERS_MAX)
    }
}
