//! Handing a node's groups over before it stops, so that a planned restart stalls nobody.

use std::time::Duration;

use tokio::sync::oneshot;
use twinsite_protocol::node::{Node, NodeInput};

/// The time allowed for the handover, which is enough for 12,000 groups. After it the node exits,
/// and its peers detect that by timeout.
const GRACE: Duration = Duration::from_secs(4);

/// The event loop's side of a graceful shutdown.
pub(super) struct Shutdown {
    asked: oneshot::Receiver<()>,
    done: Option<oneshot::Sender<()>>,
}

/// Returns a future and its counterpart. When polled, the future asks the node to hand its groups
/// over, and it completes when that is done or has timed out.
pub(super) fn shutdown() -> (impl Future<Output = ()>, Shutdown) {
    let ((ask, asked), (done, finished)) = (oneshot::channel(), oneshot::channel());
    let handover = async move {
        let _ = ask.send(());
        if tokio::time::timeout(GRACE, finished).await.is_err() {
            tracing::warn!("stopping before every group has been handed over");
        }
    };
    (handover, Shutdown { asked, done: Some(done) })
}

impl Shutdown {
    pub(super) fn poll(&mut self, node: &Node, inputs: &mut Vec<NodeInput>) {
        if self.asked.try_recv().is_ok() {
            inputs.push(NodeInput::Shutdown);
        }
        if let Some(done) = self.done.take_if(|_| node.has_handed_over()) {
            let _ = done.send(());
        }
    }
}
