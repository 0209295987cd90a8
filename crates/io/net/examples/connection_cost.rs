//! What a connection costs for each 4 KiB write: `cargo run --release -p twinsite-net --example connection_cost`.
//!
//! Both ends share one thread, which never sleeps, so its CPU time is the work of both and says
//! little of what else the machine is doing.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use twinsite_identity::{Authority, Identity, Role, Terms};
use twinsite_net::wire::Payload;
use twinsite_net::{Arrival, Compression, Network, Options};
use twinsite_protocol::types::ids::{NodeId, Peer, Site};
use twinsite_protocol::wire::message::Channel;

const SENDER: NodeId = NodeId(1);
const RECEIVER: NodeId = NodeId(2);
const WRITES: u32 = 64 * 1024;

#[derive(Serialize, Deserialize)]
struct Block(Bytes);

impl Payload for Block {
    fn channel(&self) -> Channel {
        Channel::Data
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let authority = Authority::generate().unwrap();
    let start = |id, listener| {
        let identity = Identity::new("node", Role::Node(Site::A, id)).unwrap();
        let options = Options {
            credential: authority.issue(&identity, &Terms::default()).unwrap(),
            listener,
            addresses: [(Peer::Node(RECEIVER), address.clone())].into(),
            cuts_file: None,
            compression: Compression::Off,
            revocations: Default::default(),
            in_force: Default::default(),
        };
        Network::start(options).unwrap()
    };
    let mut ends = [start(SENDER, None), start(RECEIVER, Some(listener))];
    ends[0].dial(Peer::Node(RECEIVER));
    await_arrivals(&mut ends, 2).await;

    let (block, ack) = (Block(vec![7; 4096].into()), Block(vec![7; 16].into()));
    for batch in [1, 8, 64] {
        let began = cpu_time();
        for _ in 0..WRITES / batch {
            (0..batch).for_each(|_| ends[0].send(Peer::Node(RECEIVER), &block));
            await_arrivals(&mut ends, batch).await;
            ends[1].send(Peer::Node(SENDER), &ack);
            await_arrivals(&mut ends, 1).await;
        }
        println!("{batch:>2} to an acknowledgement: {:.2?} each", (cpu_time() - began) / WRITES);
    }
}

async fn await_arrivals(ends: &mut [Network<Block>; 2], mut count: u32) {
    poll_fn(|cx| {
        for end in ends.iter_mut() {
            end.receive(cx, |arrival| {
                assert!(!matches!(arrival, Arrival::Disconnected(_)));
                count -= 1;
            });
            end.flush();
        }
        if count == 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
