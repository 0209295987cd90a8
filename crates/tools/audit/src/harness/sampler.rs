//! Polls `status`, and adds the answers to the history.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;

use super::GroupStatus;
use crate::history::Sample;
use crate::record::Recorder;

const INTERVAL: Duration = Duration::from_millis(300);

/// A thread that polls until this is dropped.
pub(crate) struct Sampler(Option<(Sender<()>, JoinHandle<()>)>);

impl Sampler {
    pub(crate) fn start(
        status: impl Fn() -> Result<Vec<GroupStatus>> + Send + 'static,
        recorder: Arc<Recorder>,
    ) -> Sampler {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let ids = recorder.group_ids().into_iter();
            let ids: HashMap<_, _> = ids.map(|id| (&recorder.group(id).name, id)).collect();
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let asked = recorder.now();
                // The manager may be down on purpose. An expectation that needs samples fails if
                // there are none.
                let Ok(groups) = status() else { continue };
                let during = asked..recorder.now();
                recorder.history().samples.extend(groups.iter().filter_map(|status| {
                    let (group, during) = (*ids.get(&status.name)?, during.clone());
                    Some(Sample { group, during, state: status.state, at_risk: status.at_risk })
                }));
            }
        });
        Sampler(Some((stop, thread)))
    }
}

impl Drop for Sampler {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().expect("the sampler panicked");
        }
    }
}
