//! A node goes from one manager to another and back, while the first keeps running.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinsite_api::admin::{Client, GroupOptions, GroupState};
use twinsite_identity::Role;
use twinsite_manager::{COMMAND_TIMEOUT, Server};
use twinsite_settings::ManagerSettings;

use crate::deployment::*;

/// Passes connections on to one manager, or to none.
#[derive(Default)]
struct Relay {
    target: Option<SocketAddr>,
    connections: Vec<TcpStream>,
}

impl Relay {
    fn start() -> (Arc<Mutex<Relay>>, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (relay, address) = (Arc::<Mutex<Relay>>::default(), listener.local_addr().unwrap());
        let shared = relay.clone();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|caller| shared.lock().unwrap().pass_on(caller));
        });
        (relay, address)
    }

    fn pass_on(&mut self, caller: TcpStream) {
        let Some(Ok(manager)) = self.target.map(TcpStream::connect) else { return };
        for (from, to) in [(&caller, &manager), (&manager, &caller)] {
            let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        }
        self.connections.extend([caller, manager]);
    }

    fn switch_to(&mut self, target: Option<SocketAddr>) {
        self.target = target;
        self.connections.drain(..).for_each(|it| _ = it.shutdown(Shutdown::Both));
    }
}

fn nodes_heard_by(manager: &Client) -> usize {
    manager.roles().unwrap().nodes.iter().filter(|node| node.reachable).count()
}

#[test]
fn a_manager_learns_what_its_nodes_told_another_meanwhile() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (dir, listen) = (lab.settings.dir.with_extension("second"), "127.0.0.1:0".to_owned());
    let settings = ManagerSettings { dir, listen, ..lab.settings.clone() };
    let second = Server::start(settings, COMMAND_TIMEOUT).unwrap();
    let first = lab.manager.as_ref().unwrap().address();
    lab.settings.listen = second.address().to_string();
    let second_client = lab.client_as(Role::Admin);

    let (relay, address) = Relay::start();
    let switch_to = |target| relay.lock().unwrap().switch_to(target);
    lab.nodes.clear();
    eventually(0, || nodes_heard_by(&lab.client));
    lab.settings.listen = address.to_string();
    switch_to(Some(first));
    [A0, B0].into_iter().for_each(|node| lab.start_node(node));
    lab.client.wait_in_sync(LONG).unwrap();

    switch_to(Some(second.address()));
    lab.world().members_are_apart = true;
    // The second of these waits ends after the nodes have had answers to their changes.
    for _ in 0..2 {
        eventually(2, || nodes_heard_by(&second_client));
        assert_refused(second_client.wait_in_sync(Duration::ZERO), "not in sync");
    }
    switch_to(None);
    eventually(0, || nodes_heard_by(&second_client));

    switch_to(Some(first));
    eventually(2, || nodes_heard_by(&lab.client));
    assert_eq!(lab.group().state, GroupState::Unavailable);
}
