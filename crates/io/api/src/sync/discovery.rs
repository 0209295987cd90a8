//! Keeps a role pointed at the best of its managers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;

use super::Contact;
use crate::leader::{query_managers, split_list};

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

    /// Blocks until it has asked them.
    pub(super) fn refresh(&self) {
        if self.urls.len() > 1 {
            refresh(&self.agent, &self.urls, &self.best);
        }
    }

    /// In the background, so that managers who are out of reach delay no report to a caretaker.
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
