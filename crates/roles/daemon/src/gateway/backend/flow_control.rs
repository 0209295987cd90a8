//! Tells the state machine what its flow control needs from outside.

use std::rc::Rc;

use twinsite_api::sync::Listing;
use twinsite_protocol::gateway::GatewayInput;

use super::Backend;

impl Backend {
    /// Passes on the limit that gives resync its share of the link.
    pub(in crate::gateway) async fn follow_write_limit(self: Rc<Backend>) {
        let mut limits = self.volumes.write_limit.subscribe();
        while limits.changed().await.is_ok() {
            let limit = *limits.borrow_and_update();
            limit.into_iter().for_each(|it| self.machine.tell(GatewayInput::LimitWrites(it)));
        }
    }

    /// Passes on the operator's limits, now and whenever they change.
    pub(in crate::gateway) async fn follow_limits(self: Rc<Backend>) {
        let (mut volumes, mut told) = (self.volumes.clone(), Vec::new());
        loop {
            let limits =
                |it: &Listing| (!it.limits.is_unlimited()).then_some((it.address, it.limits));
            let limited = Vec::from_iter(volumes.current().volumes.values().filter_map(limits));
            if limited != told {
                told.clone_from(&limited);
                self.machine.tell(GatewayInput::Limits(limited));
            }
            if !volumes.changed().await {
                return;
            }
        }
    }
}
