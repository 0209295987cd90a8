//! Handing a node's groups over before it stops, so that a planned restart stalls nobody.

use std::time::Duration;

use tokio::sync::watch;
use twinsite_protocol::node::{Node, NodeInput};

/// The time allowed for the handover, which is enough for 12,000 groups. After it the node exits,
/// and its peers detect that by timeout.
const GRACE: Duration = Duration::from_secs(4);

/// The process's side of a graceful shutdown.
#[derive(Clone, Default)]
pub(super) struct Handover(watch::Sender<bool>);

/// A lane's side. The handover is done once no lane holds its receiver.
pub(super) struct Shutdown(Option<watch::Receiver<bool>>);

impl Handover {
    pub(super) fn add_lane(&self) -> Shutdown {
        let mut asked = self.0.subscribe();
        asked.mark_changed();
        Shutdown(Some(asked))
    }

    /// Asks every lane to hand its groups over, and waits until that is done or has timed out.
    pub(super) async fn run(self) {
        self.0.send_replace(true);
        if tokio::time::timeout(GRACE, self.0.closed()).await.is_err() {
            tracing::warn!("stopping before every group has been handed over");
        }
    }
}

impl Shutdown {
    pub(super) fn poll(&mut self, node: &Node, inputs: &mut Vec<NodeInput>) {
        let Some(asked) = &mut self.0 else { return };
        if asked.has_changed().is_ok_and(|has| has) && *asked.borrow_and_update() {
            inputs.push(NodeInput::Shutdown);
        }
        self.0.take_if(|_| node.has_handed_over());
    }
}
