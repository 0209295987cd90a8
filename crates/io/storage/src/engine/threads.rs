//! The engine's threads, which stop together.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::JoinHandle;

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::GroupId;
use twinsite_settings::FaultFile;

use super::backpressure::CheckpointBackpressure;
use super::file_guard::FileGuard;
use crate::disk::{DiskError, FileDisk, Health};
use crate::folder::Folder;

pub(super) type Deliver = Arc<dyn Fn(Result<NodeInput, DiskError>) + Send + Sync>;

pub(super) struct Threads {
    context: Context,
    handles: Vec<JoinHandle<()>>,
    /// Released only once no thread can write any more.
    _folder: Folder,
}

/// The state that all of the engine's threads share.
#[derive(Clone)]
pub(super) struct Context {
    pub(super) disk: FileDisk,
    pub(super) backpressure: Arc<CheckpointBackpressure>,
    pub(super) health: Arc<Health>,
    pub(super) files: Arc<FileGuard>,
    deliver: Deliver,
    stopped: Arc<AtomicBool>,
}

impl Threads {
    pub(super) fn new(folder: Folder, faults_file: Option<PathBuf>, deliver: Deliver) -> Threads {
        let report = deliver.clone();
        let report = move |stalled| report(Ok(NodeInput::DiskStalled(stalled)));
        let health = Arc::new(Health::new(FaultFile::new(faults_file), report));
        let disk = FileDisk::watched(folder.path(), health.clone());
        let (backpressure, files) = Default::default();
        let context =
            Context { disk, backpressure, health, files, deliver, stopped: Arc::default() };
        Threads { context, handles: Vec::new(), _folder: folder }
    }

    pub(super) fn context(&self) -> Context {
        self.context.clone()
    }

    /// Starts a thread, whose outcome goes to [`Context::end`].
    pub(super) fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(Context) -> Result<(), DiskError> + Send + 'static,
    ) -> Result<(), DiskError> {
        let context = self.context();
        let thread = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || context.end(work(context.clone())));
        let failed =
            |reason| DiskError::Failed { action: "start", name: "a thread".into(), reason };
        self.handles.push(thread.map_err(failed)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.context.stop();
        for handle in self.handles.drain(..) {
            // A panic has been printed already.
            handle.join().ok();
        }
    }
}

impl Context {
    pub(super) fn deliver(&self, input: NodeInput) {
        if !self.is_stopped() {
            (self.deliver)(Ok(input));
        }
    }

    pub(super) fn report_losses(&self, groups: Vec<GroupId>) {
        if !groups.is_empty() {
            tracing::error!(
                ?groups,
                "a checkpoint found damaged blocks; their copies will be scrubbed at full speed"
            );
            self.deliver(NodeInput::BlocksLost(groups));
        }
    }

    /// The first error of any thread is delivered, and no disk operation starts after it.
    pub(super) fn end(&self, outcome: Result<(), DiskError>) {
        if let Err(error) = outcome
            && self.stop()
        {
            (self.deliver)(Err(error));
        }
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }

    /// Stops the engine. Returns false if it had been stopped already.
    fn stop(&self) -> bool {
        let first = !self.stopped.swap(true, SeqCst);
        self.health.close();
        first
    }
}
