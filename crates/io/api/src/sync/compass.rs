//! Keeps a role pointed at the best of its managers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;

use super::Contact;
use crate::standing::{canvass, listed};

pub(super) struct Compass {
    agent: ureq::Agent,
    urls: Arc<[String]>,
    best: Arc<AtomicUsize>,
    search: Option<JoinHandle<()>>,
}

impl Compass {
    pub(super) fn new(manager: &Contact) -> Compass {
        let urls = listed(&manager.address).map(|address| format!("https://{address}")).collect();
        Compass { agent: manager.agent(), urls, best: Arc::default(), search: None }
    }

    pub(super) fn url(&self, path: &str) -> String {
        format!("{}{path}", self.urls[self.best.load(Ordering::Relaxed)])
    }

    /// Blocks until it has asked them.
    pub(super) fn look(&self) {
        if self.urls.len() > 1 {
            look(&self.agent, &self.urls, &self.best);
        }
    }

    /// In the background, so that managers who are out of reach delay no report to a caretaker.
    pub(super) fn look_soon(&mut self) {
        if self.urls.len() > 1 && self.search.as_ref().is_none_or(JoinHandle::is_finished) {
            let (agent, urls, best) = (self.agent.clone(), self.urls.clone(), self.best.clone());
            self.search = Some(std::thread::spawn(move || look(&agent, &urls, &best)));
        }
    }
}

fn look(agent: &ureq::Agent, urls: &[String], best: &AtomicUsize) {
    if let Some((_, index)) = canvass(agent, urls, None).pop() {
        best.store(index, Ordering::Relaxed);
    }
}
