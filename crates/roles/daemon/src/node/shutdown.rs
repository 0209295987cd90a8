//! Handing a node's groups over before it stops, so that a planned restart stalls nobody.

use std::time::Duration;

use tokio::sync::watch;
use twinsite_protocol::node::{Node, NodeInput};

/// The time allowed for the handover, which is enough for 12,000 groups. After it the node exits,
/// and its peers detect that by timeout.
const GRACE: Duration = Duration::from_secs(4);

/// A lane's side of a graceful shutdown. The handover is done once no clone waits for it.
#[derive(Clone)]
pub(super) struct Shutdown(Option<watch::Receiver<()>>);

/// Returns a future and its counterpart. When polled, the future asks every lane to hand its groups
/// over, and it completes when that is done or has timed out.
pub(super) fn shutdown() -> (impl Future<Output = ()>, Shutdown) {
    let (ask, asked) = watch::channel(());
    let handover = async move {
        ask.send_replace(());
        if tokio::time::timeout(GRACE, ask.closed()).await.is_err() {
            tracing::warn!("stopping before every group has been handed over");
        }
    };
    (handover, Shutdown(Some(asked)))
}

impl Shutdown {
    pub(super) fn poll(&mut self, node: &Node, inputs: &mut Vec<NodeInput>) {
        if let Some(asked) = self.0.as_mut().filter(|it| it.has_changed().is_ok_and(|has| has)) {
            asked.mark_unchanged();
            inputs.push(NodeInput::Shutdown);
        }
        self.0.take_if(|_| node.has_handed_over());
    }
}
