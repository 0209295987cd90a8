//! The floor: the least that any server across the link must do for a durable write.
//!
//! It puts the payload on disk with group commit, and replies. It keeps no index, no checksum and
//! no second copy, so it cannot be read.

pub(crate) mod process;
pub(crate) mod relay;
mod ring;
mod worker;

use std::cell::Cell;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::rc::Rc;
use std::thread::JoinHandle;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;
use twinsite_nbd::{Caller, Client, Export, Exports, Limits, Refusal, accept};

use self::ring::Ring;
use crate::args::FloorArgs;

const THREADS_MAX: usize = 4;

/// Every name is an export of this size.
const EXPORT_SIZE: u64 = 1 << 60;

/// One floor takes the connections of all the gateways.
const CONNECTIONS_MAX: usize = 1 << 20;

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
    if args.until_input_ends {
        return Ok(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).map(drop)?);
    }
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
        let limits = Limits {
            connections: CONNECTIONS_MAX,
            host_connections: CONNECTIONS_MAX,
            ..Limits::default()
        };
        server.threads.push(std::thread::spawn(move || {
            let dealer = Rc::new(Dealer { workers, dealt: Cell::new(0) });
            LocalSet::new().block_on(&acceptor, async {
                tokio::select! {
                    _ = accept(listener.into(), None, dealer, limits) => {}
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
        let (worker, connections) = mpsc::unbounded_channel();
        let runtime = runtime()?;
        let run =
            move || runtime.block_on(worker::run(ring, Limits::default().into(), connections));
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

/// The limit on connections bounds the channel.
type Worker = mpsc::UnboundedSender<Client>;

/// Hands connections to the workers in turn. Nothing is read back, so their order does not matter.
struct Dealer {
    workers: Vec<Worker>,
    dealt: Cell<usize>,
}

impl Exports for Dealer {
    type Volume = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        vec!["floor".to_owned()]
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        Ok(Export { fences_late_writes: true, ..Export::new(EXPORT_SIZE, ()) })
    }

    fn hand_over(&self, (): (), client: Client) {
        let worker = &self.workers[self.dealt.replace(self.dealt.get() + 1) % self.workers.len()];
        worker.send(client).expect("a worker outlives its channel");
    }
}

fn runtime() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}
