//! Shares a process's address and credential among its lanes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use twinsite_names::Names;
use twinsite_protocol::types::ids::{Lane, Peer};

use crate::addresses::keep_resolved;
use crate::cuts::Mutes;
use crate::open::{Endpoint, Opened, Turns, accept_forever, rehearse_forever};
use crate::paths::Paths;
use crate::tls::Configs;
use crate::{Compression, Options};

const OPENED_QUEUE_LEN: usize = 64;

/// What one lane takes to its thread, to run a [`Network`](crate::Network) there.
pub struct Port {
    pub(crate) endpoint: Endpoint,
    pub(crate) opened: mpsc::Receiver<Opened>,
    pub(crate) process: Arc<Process>,
}

/// What all the lanes use.
pub(crate) struct Process {
    pub(crate) addresses: BTreeMap<Peer, String>,
    pub(crate) compression: Compression,
    /// They end with the last lane.
    _tasks: JoinSet<()>,
}

impl Port {
    /// Returns a port for each lane. Connections are accepted on the current runtime, and each goes
    /// to the lane that its hello names, once that has started.
    pub fn open(options: Options, lanes: u8) -> io::Result<Vec<Port>> {
        Port::open_with(options, lanes, Names::system())
    }

    pub(crate) fn open_with(options: Options, lanes: u8, names: Names) -> io::Result<Vec<Port>> {
        assert!(lanes > 0, "a process has a lane");
        let Options {
            credential,
            listener,
            mut addresses,
            cuts_file,
            compression,
            revocations,
            in_force,
        } = options;
        let me = credential.identity().role().peer().expect("only peers have a network");
        let (tls, paths, turns) = (Configs::new(&credential), Paths::default(), Turns::default());
        let lane = |lane| {
            let (sender, opened) = mpsc::channel(OPENED_QUEUE_LEN);
            let endpoint = Endpoint {
                me: me.with_lane(Lane(lane)),
                tls: tls.clone(),
                mutes: Mutes::follow(cuts_file.clone()),
                revocations: revocations.clone(),
                in_force: in_force.clone(),
                names: names.clone(),
                paths: paths.clone(),
                turns: turns.clone(),
                opened: sender,
                runs: Arc::default(),
            };
            (endpoint, opened)
        };
        let (endpoints, queues): (Vec<_>, Vec<_>) = (0..lanes).map(lane).unzip();
        let mut tasks = JoinSet::new();
        tasks.spawn(keep_resolved(names, addresses.values().cloned().collect()));
        tasks.spawn(rehearse_forever(endpoints[0].clone(), addresses.len()));
        if let Some(listener) = listener {
            // Lanes dial each other, and the address that other machines use may not work here.
            addresses.insert(me, listener.local_addr()?.to_string());
            tasks.spawn(accept_forever(endpoints.clone().into(), listener));
        }
        let process = Arc::new(Process { addresses, compression, _tasks: tasks });
        let port = |(endpoint, opened)| Port { endpoint, opened, process: process.clone() };
        Ok(endpoints.into_iter().zip(queues).map(port).collect())
    }
}
