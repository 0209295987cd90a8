//! The nodes' processes and journals.

use std::time::Duration;

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{DurableState, Node, NodeInput, NodeOutput, Record, Step};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::scrub::Completeness;
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::{Answer, Asker, Query, StoreOp};
use twinsite_protocol::{Event, Machine};

use super::store::{self, Store};
use super::{Cluster, Disk, Host, Process, index, start};
use crate::common::poll;

impl Cluster {
    pub(crate) fn tell(&mut self, node: impl Process, input: NodeInput) {
        self.hosts[index(node.peer())].node.handle(self.now, Event::Local(input));
    }

    /// The node gets no core for so long, and is then told so.
    pub(crate) fn starve(&mut self, node: NodeId, millis: u64) {
        self.freeze(node, millis);
        let event = Event::Starved(Duration::from_millis(millis));
        self.hosts[index(node.peer())].node.handle(self.now, event);
    }

    /// The same, but the kernel tells the node nothing.
    pub(crate) fn freeze(&mut self, node: NodeId, millis: u64) {
        self.frozen = Some(node);
        self.run_for(millis);
        self.frozen = None;
    }

    /// The node's process ends, and the other nodes are told at once that its connections have closed.
    pub(crate) fn kill(&mut self, node: Peer) {
        self.stop(node);
        for other in self.running_nodes() {
            self.hosts[index(other.peer())].node.handle(self.now, Event::Disconnected(node));
        }
    }

    pub(crate) fn all_nodes(&self) -> Vec<Peer> {
        self.hosts.iter().map(|it| Peer::Node(it.id)).collect()
    }

    pub(super) fn running_nodes(&self) -> Vec<NodeId> {
        let all = self.hosts.iter().map(|it| it.id);
        all.filter(|it| !self.stopped.contains(&it.peer())).collect()
    }

    pub(crate) fn status(&self, node: NodeId) -> Option<ReplicaStatus> {
        self.hosts[node.0 as usize]
            .node
            .status(self.now)
            .into_iter()
            .find(|it| it.group == self.layout.group)
    }

    /// The status of the node's last copy, if it runs and has one.
    pub(crate) fn live_status(&self, node: Peer) -> Option<ReplicaStatus> {
        let host = self.hosts.get(index(node)).filter(|_| !self.stopped.contains(&node))?;
        host.node.status(self.now).pop()
    }

    pub(crate) fn completeness(&self, node: NodeId) -> Option<Completeness> {
        self.status(node).map(|status| status.completeness)
    }

    /// Gives the nodes' present runs that setting.
    pub(crate) fn record_at_siblings(&mut self) {
        let set = |host: Host| Host { node: host.node.recording_at_siblings(true), ..host };
        self.hosts = std::mem::take(&mut self.hosts).into_iter().map(set).collect();
    }

    /// Lets a stopped node run on with the memory that it had.
    pub(crate) fn resume(&mut self, node: NodeId) {
        self.stopped.remove(&node.peer());
    }

    /// Restarts a node on its own disk, and gives it the layout.
    pub(crate) fn restart(&mut self, node: NodeId) {
        self.restart_on(node.peer(), self.disk(node.peer()));
        self.tell(node, NodeInput::Layout(self.layout.clone().into()));
    }

    pub(crate) fn restart_on(&mut self, node: Peer, disk: Disk) {
        self.replace(node, disk);
    }

    fn replace(&mut self, node: Peer, disk: Disk) -> (Node, Disk) {
        self.stopped.remove(&node);
        let host = &mut self.hosts[index(node)];
        host.answers.clear();
        (host.syncing, host.unsynced) = (None, None);
        let fresh = start(host.id, &disk, self.witnesses.len(), self.now);
        self.wake(node, (fresh, disk))
    }

    /// Starts another process on a copy of the node's disk, and returns the first as it is.
    pub(crate) fn replace_by_clone(&mut self, node: Peer) -> (Node, Disk) {
        self.replace(node, self.disk(node))
    }

    /// Lets a process that was replaced run again, in the place of its clone, which is returned.
    pub(crate) fn wake(&mut self, node: Peer, (process, disk): (Node, Disk)) -> (Node, Disk) {
        self.disconnect(node);
        let host = &mut self.hosts[index(node)];
        (std::mem::replace(&mut host.node, process), std::mem::replace(&mut host.journal, disk))
    }

    /// Restarts a node that has lost its data file, and whose recovery has noticed.
    pub(crate) fn restart_without_data(&mut self, node: NodeId) {
        self.rot(node, 0..u64::MAX);
        self.hosts[node.0 as usize].journal.push(Record::Damaged);
        self.restart(node);
    }

    pub(crate) fn disk(&self, node: Peer) -> Disk {
        self.hosts[index(node)].journal.clone()
    }

    pub(crate) fn rests(&self, node: NodeId) -> bool {
        self.now < self.hosts[node.0 as usize].node.rests_until()
    }

    /// Whether the node's metrics count its connection to `peer` as up.
    pub(crate) fn reports_path(&self, node: NodeId, peer: NodeId) -> bool {
        self.hosts[node.0 as usize].node.round_trip(peer.peer()).is_some()
    }

    pub(crate) fn journal_len(&self, node: NodeId) -> usize {
        self.hosts[node.0 as usize].journal.len()
    }

    /// Takes from a stopped node the last records that nothing had forced to its disk.
    pub(crate) fn lose_lazy_records(&mut self, node: NodeId) {
        let host = &mut self.hosts[node.0 as usize];
        while host.journal.pop_if(|record| record.is_lazy()).is_some() {}
        self.roll_back(node, self.journal_len(node));
    }

    /// Takes a stopped node's disk back to when its journal had so many records.
    pub(crate) fn roll_back(&mut self, node: NodeId, journal_len: usize) {
        let host = &mut self.hosts[node.0 as usize];
        host.journal.truncate(journal_len);
        let (mut durable_state, mut changes) = (DurableState::default(), Vec::new());
        host.journal.iter().for_each(|record| durable_state.apply(record, &mut changes));
        host.store = Store::default();
        changes.into_iter().for_each(|change| host.store.apply(change));
    }

    /// Whether the node has accepted a proposal, and has not heard what became of it.
    pub(crate) fn has_accepted(&self, node: NodeId) -> bool {
        let last = self.hosts[node.0 as usize].journal.iter().rev().find_map(|it| match it {
            Record::Step(_, Step::Acceptor(step)) => match **step {
                AcceptorStep::Accept(_) => Some(true),
                AcceptorStep::Active(_) => Some(false),
                _ => None,
            },
            _ => None,
        });
        last == Some(true)
    }

    pub(crate) fn has_pledged(&self, node: Peer, matches: impl Fn(&AcceptorStep) -> bool) -> bool {
        let mut records = self.hosts[index(node)].journal.iter();
        records.any(|it| matches!(it, Record::Step(_, Step::Acceptor(step)) if matches(step)))
    }

    pub(crate) fn set_sync_time(&mut self, node: NodeId, millis: u64) {
        self.hosts[node.0 as usize].sync_time = Duration::from_millis(millis);
    }

    pub(crate) fn delay_queries(&mut self, node: NodeId, millis: u64) {
        self.hosts[node.0 as usize].query_delay = Duration::from_millis(millis);
    }

    /// How long the node's store will take for the queries that it has been given.
    pub(crate) fn query_backlog(&self, node: NodeId) -> Duration {
        let last = self.hosts[node.0 as usize].answers.back();
        last.map_or(Duration::ZERO, |(ready, _)| ready.since(self.now))
    }

    pub(super) fn poll_node(&mut self, id: NodeId) {
        if self.frozen == Some(id) {
            return;
        }
        let host = &mut self.hosts[index(Peer::Node(id))];
        while let Some((_, answer)) = host.answers.pop_front_if(|(ready, _)| *ready <= self.now) {
            host.node.handle(self.now, Event::Local(answer));
        }
        if let Some((_, lsn)) = host.syncing.take_if(|(end, _)| *end <= self.now) {
            host.node.handle(self.now, Event::Local(NodeInput::Synced(lsn)));
        }
        if host.syncing.is_none() {
            host.syncing = host.unsynced.take().map(|lsn| (self.now + host.sync_time, lsn));
        }
        for effect in poll(&mut self.hosts[index(Peer::Node(id))].node, self.now) {
            let output = self.carry_out(Peer::Node(id), effect);
            let host = &mut self.hosts[index(Peer::Node(id))];
            match output {
                Some(NodeOutput::Journal(lsn, record)) => {
                    host.journal.push(record);
                    if host.sync_time.is_zero() {
                        self.tell(id, NodeInput::Synced(lsn));
                    } else {
                        host.unsynced = Some(lsn);
                    }
                }
                _ if !self.has_stores => {}
                Some(NodeOutput::Store(StoreOp::Change(change))) => host.store.apply(change),
                Some(NodeOutput::Store(StoreOp::Query(query_id, query, asker))) => {
                    let start = host.answers.back().map_or(self.now, |(ready, _)| *ready);
                    let is_told = host.fails_reads && asker == Asker::Export;
                    let reads_data = !matches!(query, Query::Inventory { .. });
                    let answer = match host.store.answer(query) {
                        Answer::Read(pieces) if is_told && pieces.iter().any(Piece::is_lost) => {
                            Answer::ReadInPart(pieces)
                        }
                        Answer::Read(pieces) if asker == Asker::Source => {
                            host.store.with_sums(pieces)
                        }
                        answer => answer,
                    };
                    let blocks = match &answer {
                        Answer::Digest(it) if reads_data => it.blocks.len(),
                        _ => 0,
                    };
                    let took = self.query_time + host.query_delay + self.block_time * blocks as u32;
                    host.answers.push_back((start + took, NodeInput::Answer(query_id, answer)));
                }
                Some(NodeOutput::WrittenBack(_, lost)) => self.written_back.push(lost),
                Some(NodeOutput::GiveUp(save, diverged)) => {
                    diverged.pieces.iter().for_each(|it| store::write(&mut host.diverged, it));
                    let ends = diverged.pieces.iter().map(|it| it.extent().end());
                    host.diverged_end = ends.fold(host.diverged_end, u64::max);
                    match &mut self.held_saves {
                        Some(held) => held.push(save),
                        None => self.tell(id, NodeInput::DivergedSaved(save)),
                    }
                }
                _ => {}
            }
        }
    }
}
