//! Tracks which of several managers a process should call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;

use super::Contact;
use crate::leader::{query_managers, split_list};

/// The managers' URLs, and the index of the one that was best when they were last asked.
pub(super) struct LeaderDiscovery {
    agent: ureq::Agent,
    urls: Arc<[String]>,
    best: Arc<AtomicUsize>,
    search: Option<JoinHandle<()>>,
}

impl LeaderDiscovery {
    pub(super) fn new(manager: &Contact) -> LeaderDiscovery {
        let urls =
            split_list(&manager.address).map(|address| format!("https://{address}")).collect();
        LeaderDiscovery { agent: manager.agent(), urls, best: Arc::default(), search: None }
    }

    pub(super) fn url(&self, path: &str) -> String {
        format!("{}{path}", self.urls[self.best.load(Ordering::Relaxed)])
    }

    /// Asks the managers which one leads, and blocks until that is known or they time out.
    pub(super) fn refresh(&self) {
        if self.urls.len() > 1 {
            refresh(&self.agent, &self.urls, &self.best);
        }
    }

    /// Asks the managers on another thread, so that unreachable ones do not delay reports to a
    /// read-only leader.
    pub(super) fn refresh_in_background(&mut self) {
        if self.urls.len() > 1 && self.search.as_ref().is_none_or(JoinHandle::is_finished) {
            let (agent, urls, best) = (self.agent.clone(), self.urls.clone(), self.best.clone());
            self.search = Some(std::thread::spawn(move || refresh(&agent, &urls, &best)));
        }
    }
}

fn refresh(agent: &ureq::Agent, urls: &[String], best: &AtomicUsize) {
    if let Some((_, index)) = query_managers(agent, urls, None).pop() {
        best.store(index, Ordering::Relaxed);
    }
}
