//! An HTTP proxy that sends an etcd member's traffic to its peers through the link.
//!
//! The link tells callers apart by the address that they dial, but etcd has one URL for each
//! member, whoever calls. etcd does honour a proxy, so each member gets its own, which picks the
//! route.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use super::catalog;
use crate::folder::Folder;
use crate::plan::{Member, Plan};

const REQUEST_BYTES_MAX: u64 = 4096;

struct Route {
    address: SocketAddr,
    /// The path of the peer's Raft log. Until that exists, the peer accepts calls without
    /// answering, and etcd 3.4 waits for ever. Two members that join at once would deadlock, so
    /// such calls are refused.
    log: PathBuf,
}

/// Returns the proxy's URL. It serves until this process ends.
pub(super) fn serve(folder: &Folder, plan: &Plan, member: &Member) -> io::Result<String> {
    let route = |peer| {
        let (address, log) = (plan.address(member, peer), catalog::raft_log(folder, peer));
        (plan.peer_url(peer), Route { address, log })
    };
    let routes: Arc<HashMap<_, _>> = Arc::new(plan.catalog().map(route).collect());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let url = format!("http://{}", listener.local_addr()?);
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let routes = routes.clone();
            thread::spawn(move || tunnel(&caller, &routes));
        }
    });
    Ok(url)
}

/// The caller sends nothing after its CONNECT until that is answered.
fn tunnel(mut caller: &TcpStream, routes: &HashMap<String, Route>) -> io::Result<()> {
    let lines = BufReader::new(caller.take(REQUEST_BYTES_MAX)).lines().map_while(Result::ok);
    let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let target = request.first().and_then(|line| line.split(' ').nth(1));
    let route = target.and_then(|target| routes.get(&format!("https://{target}")));
    let route = route.filter(|route| route.log.exists()).ok_or(io::ErrorKind::NotFound)?;
    let peer = TcpStream::connect(route.address)?;
    caller.set_nodelay(true)?;
    peer.set_nodelay(true)?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    thread::scope(|scope| {
        scope.spawn(|| pump(caller, &peer));
        pump(&peer, caller);
    });
    Ok(())
}

/// Copies one direction of a tunnel. When it ends, for any reason, both directions are shut down.
fn pump(mut from: &TcpStream, mut to: &TcpStream) {
    let _ = io::copy(&mut from, &mut to);
    let _ = [from, to].map(|stream| stream.shutdown(Shutdown::Both));
}
