//! Paces the attempts to reconnect, so that a cut and its heal cost a process little at any moment.
//!
//! A connection that something depends on is in a **hurry**, and is not paced. The others take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until};
use twinsite_protocol::types::ids::{Peer, Site};

/// So many attempts to the processes of one site are under way at a time, and each counts for at least
/// that long. That is 50 a second.
const TURNS: usize = 4;
const TURN_MIN: Duration = Duration::from_millis(80);

/// The turns of a process, which its lanes share.
#[derive(Clone, Default)]
pub(crate) struct Turns(Arc<Mutex<BTreeMap<Queue, Arc<Semaphore>>>>);

/// A site that is cut off holds up no other, and a process that hangs takes only one of its site's turns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Process(Peer),
    Site(Option<Site>),
}

pub(super) struct Turn {
    began: Instant,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Turns {
    /// Waits for a turn to dial `peer`, which was last found at `site`. A dialler needs none once it `hurries`.
    pub(super) async fn take(
        &self,
        peer: Peer,
        site: Option<Site>,
        hurries: &mut watch::Receiver<bool>,
    ) -> Option<Turn> {
        let turn = async {
            let process = self.wait_in(Queue::Process(peer.process()), 1).await;
            let _permits = [process, self.wait_in(Queue::Site(site), TURNS).await];
            Turn { began: Instant::now(), _permits }
        };
        tokio::select! {
            biased;
            () = until_hurried(hurries) => None,
            turn = turn => Some(turn),
        }
    }

    async fn wait_in(&self, queue: Queue, turns: usize) -> OwnedSemaphorePermit {
        let semaphore = {
            let mut all = self.0.lock().expect("nothing panics while it is held");
            all.entry(queue).or_insert_with(|| Semaphore::new(turns).into()).clone()
        };
        semaphore.acquire_owned().await.expect("it is never closed")
    }
}

async fn until_hurried(hurries: &mut watch::Receiver<bool>) {
    // The sender goes only with the dialler.
    _ = hurries.wait_for(|it| *it).await;
}

impl Turn {
    /// Called once the attempt has ended.
    pub(super) fn end(self) {
        tokio::spawn(async move {
            sleep_until(self.began + TURN_MIN).await;
            drop(self);
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;
    use twinsite_protocol::types::ids::{Lane, NodeId};

    use super::*;

    #[tokio::test]
    async fn attempts_that_hang_hold_up_neither_another_site_nor_a_dialler_in_a_hurry() {
        let (turns, (hurry, mut hurries)) = (Turns::default(), watch::channel(false));
        let mut take = async |number, lane, site| {
            let peer = Peer::Node(NodeId::new(number, Lane(lane)));
            timeout(Duration::from_millis(20), turns.take(peer, Some(site), &mut hurries))
                .await
                .ok()
        };
        let mut held = vec![take(0, 0, Site::B).await];
        assert!(take(0, 1, Site::B).await.is_none());
        for number in 1..TURNS as u32 {
            held.push(take(number, 0, Site::B).await);
        }
        assert!(held.iter().all(|it| matches!(it, Some(Some(_)))));
        assert!(take(8, 0, Site::B).await.is_none());
        assert!(take(9, 0, Site::A).await.is_some());
        hurry.send_replace(true);
        assert!(take(8, 0, Site::B).await.is_some());
    }
}
