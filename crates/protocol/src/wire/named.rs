//! Naming a configuration by its id, once a connection has carried it.
//!
//! Reports and announcements hold up to two, which would be most of a stampede's bytes. A receiver that no longer
//! has one drops the message and the one that it replaces, and asks for a [repeat](super::message::GroupMessage::Repeat).

use serde::{Deserialize, Serialize};

use crate::types::config::{Config, ConfigId};

/// A message's active configuration, and the one that is proposed or accepted.
type Slots<'a> = [&'a mut Option<Config>; 2];

/// The configurations that have been left out of a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named([Option<ConfigId>; 2]);

impl Named {
    pub(crate) fn leave_out(slots: Slots, is_known: impl Fn(&Config) -> bool) -> Named {
        Named(slots.map(|slot| slot.take_if(|it| is_known(it)).map(|it| it.id)))
    }

    pub(crate) fn put_back<'a>(
        self,
        slots: Slots,
        find: impl Fn(ConfigId) -> Option<&'a Config>,
    ) -> Option<()> {
        for (slot, id) in slots.into_iter().zip(self.0) {
            if let Some(id) = id {
                *slot = Some(find(id)?.clone());
            }
        }
        Some(())
    }
}
