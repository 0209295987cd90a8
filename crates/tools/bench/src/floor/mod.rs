//! The floor: the least that any server across the link must do for a durable write.
//!
//! It puts the payload on disk with group commit, and replies. It keeps no index, no checksum and
//! no second copy, so it cannot be read.

pub(crate) mod relay;
mod ring;
mod worker;

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;

use self::ring::Ring;
use crate::args::FloorArgs;

const THREADS_MAX: usize = 4;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A floor server, which serves until it is dropped.
pub struct FloorServer {
    address: SocketAddr,
    stop: Option<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

/// The `floor-server` command.
pub(crate) fn run(args: &FloorArgs) -> anyhow::Result<()> {
    let server = FloorServer::start(&args.listen, &args.dir, args.threads)?;
    println!("the floor is listening on {}", server.address());
    loop {
        std::thread::park();
    }
}

impl FloorServer {
    pub fn start(
        listen: &str,
        dir: &Path,
        threads: Option<NonZero<usize>>,
    ) -> anyhow::Result<Self> {
        let acceptor = runtime()?;
        let listener = (acceptor.block_on(TcpListener::bind(listen)))
            .with_context(|| format!("the floor cannot listen on {listen}"))?;
        let (stop, stopped) = oneshot::channel();
        let address = listener.local_addr()?;
        let mut server = FloorServer { address, stop: Some(stop), threads: Vec::new() };

        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = threads.map_or(cores.div_ceil(4).min(THREADS_MAX), NonZero::get);
        let workers = (0..threads).map(|index| server.start_worker(dir, index));
        let workers = (workers.collect::<std::io::Result<Vec<_>>>())
            .with_context(|| format!("the floor cannot write in {}", dir.display()))?;
        server.threads.push(std::thread::spawn(move || {
            acceptor.block_on(async {
                tokio::select! {
                    () = distribute(listener, &workers) => {}
                    _ = stopped => {}
                }
            });
        }));
        Ok(server)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn start_worker(&mut self, dir: &Path, index: usize) -> std::io::Result<Worker> {
        std::fs::create_dir_all(dir)?;
        let ring = Ring::create(&dir.join(format!("floor-{index}.ring")))?;
        let (worker, connections) = mpsc::channel(64);
        let runtime = runtime()?;
        let run = move || LocalSet::new().block_on(&runtime, worker::run(ring, connections));
        self.threads.push(std::thread::Builder::new().name(format!("floor-{index}")).spawn(run)?);
        Ok(worker)
    }
}

impl Drop for FloorServer {
    fn drop(&mut self) {
        self.stop = None;
        for thread in self.threads.drain(..) {
            thread.join().expect("no thread of the floor panics");
        }
    }
}

type Worker = mpsc::Sender<std::net::TcpStream>;

/// Hands connections to the workers in turn.
async fn distribute(listener: TcpListener, workers: &[Worker]) {
    for worker in workers.iter().cycle() {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => worker.send(stream).await.expect("a worker outlives its channel"),
            Err(error) => {
                tracing::warn!(%error, "the floor cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

fn runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}
