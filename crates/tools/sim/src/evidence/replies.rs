//! When each gateway was last sent a success that a promotion has since put in doubt.

use std::collections::BTreeMap;

use twinsite_protocol::types::ids::{GatewayId, GroupId};

use crate::agenda::Time;

#[derive(Default)]
pub(crate) struct Replies(BTreeMap<(GroupId, GatewayId), Latest>);

#[derive(Clone, Copy, Default)]
struct Latest {
    any: Time,
    superseded: Time,
}

impl Replies {
    pub(crate) fn on_success(
        &mut self,
        group: GroupId,
        gateway: GatewayId,
        is_of_newest_timeline: bool,
        now: Time,
    ) {
        let latest = self.0.entry((group, gateway)).or_default();
        latest.any = now;
        if !is_of_newest_timeline {
            latest.superseded = now;
        }
    }

    pub(crate) fn on_promotion(&mut self, group: GroupId) {
        let latest = self.0.iter_mut().filter(|((of, _), _)| *of == group);
        latest.for_each(|(_, latest)| latest.superseded = latest.any);
    }

    /// No part of a request that was issued after this has been served in an earlier timeline.
    pub(super) fn last_superseded(&self, group: GroupId, gateway: GatewayId) -> Time {
        self.0.get(&(group, gateway)).map_or(Time::ZERO, |latest| latest.superseded)
    }
}
