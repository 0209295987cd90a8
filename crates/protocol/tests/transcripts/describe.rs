//! Describes messages and records in a few words. Each description starts with the name of the
//! variant in the code, so that a reader can search for it. A function returns `None` for what a
//! transcript leaves out, and gives only the name of a variant that it has no words for.

use std::fmt::Debug;

use twinsite_protocol::gateway::{GatewayOutput, Outcome};
use twinsite_protocol::membership::{AcceptorStep, Announcement, Report};
use twinsite_protocol::node::{NodeOutput, Record, StagingStep, Step};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site};
use twinsite_protocol::types::log::{Entry, Index};
use twinsite_protocol::types::resync::{Basis, DirtyLogStep};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::store::{Change, StoreOp};
use twinsite_protocol::wire::message::{
    GroupMessage, MemberState, PeerStatus, Reply, Request, ResyncMessage, ViewMessage,
};
use twinsite_protocol::witness::WitnessOutput;

use crate::cluster::store::blocks_of;

/// The description of a message or a record.
pub(crate) enum Text {
    Event(String),
    /// Something that carries a process's whole state: its name, and the facts that it states.
    State(&'static str, Vec<String>),
}

pub(crate) fn message(message: &GroupMessage) -> Option<Text> {
    let state = |kind, facts: Vec<Option<String>>| {
        Some(Text::State(kind, facts.into_iter().flatten().collect()))
    };
    Some(Text::Event(match message {
        GroupMessage::Watch { .. } | GroupMessage::Receipt | GroupMessage::Probe => return None,
        // This message keeps standby witnesses informed, and the transcripts have none.
        GroupMessage::Active { .. } => return None,
        GroupMessage::Route(route) => return state("Route", vec![Some(word(route))]),
        GroupMessage::Report(_, it) => return state("Report", report(it)),
        GroupMessage::Announcement(it) => return state("Announcement", announcement(it)),
        GroupMessage::PeerStatus { peer_status: it, .. } => {
            return state("PeerStatus", peer_status(it));
        }
        GroupMessage::Progress(progress) => {
            let committed = progress.committed.map(|it| format!("committed to entry {}", it.0));
            return state("Progress", vec![committed, at_risk(progress.at_risk.writes)]);
        }
        GroupMessage::Request(_, Request::Read(_, it)) => {
            format!("Request: read {}", extents(&[*it]))
        }
        GroupMessage::Request(_, Request::Write { write, .. }) => {
            format!("Request: write {}", pieces([&write.piece]))
        }
        GroupMessage::Reply(_, Reply::Done(it)) => format!("Reply: {}", outcome(it)),
        GroupMessage::Reply(_, Reply::Written(_)) => {
            format!("Reply: {}", outcome(&Outcome::Written))
        }
        GroupMessage::Reply(_, reply) => format!("Reply: {}", word(reply)),
        GroupMessage::Open(opening) => {
            let (view, committed) = (opening.view.number, opening.committed.index.0);
            let entries = opening.suffix.entries.iter();
            let entries: String = entries.map(|(_, it)| format!(", then {}", entry(it))).collect();
            format!("Open: view {view}, committed to entry {committed}{entries}")
        }
        GroupMessage::InView(_, message) => view_message(message),
        GroupMessage::Resync(_, message) => resync_message(message)?,
        other => variant(other),
    }))
}

fn report(report: &Report) -> Vec<Option<String>> {
    let joiner = |(id, seal): &(NodeId, Option<_>)| {
        format!("{} is {}", node(*id), if seal.is_some() { "sealed" } else { "nearly caught up" })
    };
    vec![
        Some(format!("my disk is {}", word(&report.disk_state))),
        report.promised.map(|term| format!("promised term {}", term.counter)),
        report.active_config.as_ref().map(is_active),
        report.accepted.as_ref().map(|it| format!("accepted {}", config(it))),
        report.suspects.first().map(|id| format!("cannot work with {}", node(*id))),
        (report.answered.0 > 0).then(|| format!("passed health check {}", report.answered.0)),
        report.joiners.first().map(joiner),
    ]
}

fn announcement(announcement: &Announcement) -> Vec<Option<String>> {
    let health_check = announcement.health_check.0;
    vec![
        Some(format!("term {}", announcement.term.counter)),
        announcement.active_config.as_ref().map(is_active),
        announcement.proposal.as_ref().map(|it| format!("propose {}", config(it))),
        (health_check > 0).then(|| format!("health check {health_check}")),
        announcement.sealing.first().map(|id| format!("seal {}", node(*id))),
        announcement.watermark.map(watermark),
    ]
}

fn peer_status(status: &PeerStatus) -> Vec<Option<String>> {
    let mut facts = vec![status.active_config.as_ref().map(is_active)];
    match status.member_state {
        MemberState::Member { readiness, disk_state, log_end, .. } => facts.extend([
            Some(format!("my disk is {}", word(&disk_state))),
            Some(format!("my log ends at entry {}", log_end.index.0)),
            Some(word(&readiness)),
        ]),
        other => facts.push(Some(format!("I am {}", word(&other)))),
    }
    facts
}

fn view_message(message: &ViewMessage) -> String {
    match message {
        ViewMessage::Forward { entry: it, .. } => format!("Forward: {}", entry(it)),
        ViewMessage::Numbered(index) => format!("Numbered: it is entry {}", index.0),
        ViewMessage::Append(index, it) => format!("Append: entry {}, {}", index.0, entry(it)),
        ViewMessage::Reached(reached) => format!("Reached: durable to entry {}", reached.durable.0),
        other => variant(other),
    }
}

fn resync_message(message: &ResyncMessage) -> Option<String> {
    let details = match message {
        ResyncMessage::AskFreeSpace | ResyncMessage::FreeSpace(_) => return None,
        ResyncMessage::Begin { basis: Some(Basis::Log(_, position)), .. } => {
            format!("I will send what changed after entry {}", position.index.0)
        }
        ResyncMessage::Begin { basis: Some(Basis::Store), .. } => {
            "let us compare the images".to_owned()
        }
        ResyncMessage::Digests(digests) => {
            format!("digests of {}", blocks(digests.blocks.iter().map(|(block, _)| *block)))
        }
        ResyncMessage::Chunk { pieces: it, .. } => pieces(it),
        _ => return Some(format!("Resync {}", variant(message))),
    };
    Some(format!("Resync {}: {details}", variant(message)))
}

/// A verb, and what the node asked its disk to keep.
pub(crate) fn node_output(output: &NodeOutput) -> Option<(&'static str, String)> {
    Some(match output {
        NodeOutput::Journal(_, Record::Flush) => return None,
        NodeOutput::Journal(_, Record::Step(_, it)) => ("journals", step(it)?),
        NodeOutput::Journal(_, record) => ("journals", variant(record)),
        NodeOutput::Store(StoreOp::Change(Change::Write { piece, .. })) => {
            ("applies", pieces([piece]))
        }
        NodeOutput::Store(StoreOp::Change(Change::AdmitStaged { .. })) => {
            ("applies", "the staged blocks".to_owned())
        }
        NodeOutput::Store(_) => return None,
        NodeOutput::SaveDiverged(_, it) => ("saves", format!("Diverged: {}", pieces(&it.pieces))),
        other => ("reports", variant(other)),
    })
}

fn step(step: &Step) -> Option<String> {
    Some(match step {
        Step::Append(it) => format!("Append: {}", entry(it)),
        Step::Commit(index) => format!("Commit: to entry {}", index.0),
        Step::Enter(view, _) => format!("Enter: view {}", view.number),
        Step::Acceptor(step) => match &**step {
            AcceptorStep::Promise(term) => format!("Promise: term {}", term.counter),
            AcceptorStep::Accept(it) => format!("Accept: {}", config(it)),
            AcceptorStep::Active(it) => format!("Active: {}", config(it)),
            other => variant(other),
        },
        Step::DirtyLog(_, DirtyLogStep::Compared { differing, .. }) => {
            let differing: Vec<_> = differing.iter().map(|(_, extent)| *extent).collect();
            format!("DirtyLog Compared: the images differ in {}", extents(&differing))
        }
        // The other steps only record the source's progress, which its messages show.
        Step::DirtyLog(..) => return None,
        Step::Staging(StagingStep::Chunk { pieces: it, .. }) => {
            format!("Staging Chunk: {}", pieces(it))
        }
        Step::Staging(other) => format!("Staging {}", variant(other)),
        other => variant(other),
    })
}

/// A verb, and what the witness asked its driver to keep or to tell the operator.
pub(crate) fn witness_output(output: &WitnessOutput) -> Option<(&'static str, Text)> {
    let text = match output {
        WitnessOutput::Save(_, _, record) => {
            let (record, active) = record.as_ref().map(|it| (it, it.active_config()))?;
            let facts =
                [Some(is_active(active)), record.watermark(active.members[0].node).map(watermark)];
            return Some((
                "saves",
                Text::State("GroupRecord", facts.into_iter().flatten().collect()),
            ));
        }
        WitnessOutput::Arbitration(it) => {
            format!("Arbitration: {} by the rule {:?}", config(&it.config), it.rule)
        }
        WitnessOutput::Promotion(_, Ok(())) => "Promotion: proposed".to_owned(),
        WitnessOutput::Promotion(_, Err(why)) => format!("Promotion refused: {why}"),
    };
    Some(("-> operator", Text::Event(text)))
}

pub(crate) fn gateway_output(output: &GatewayOutput) -> String {
    match output {
        GatewayOutput::Done(_, Ok(it)) => format!("Done: {}", outcome(it)),
        GatewayOutput::Done(_, Err(failure)) => format!("Error: {failure}"),
        GatewayOutput::Timed(_) => "Timed".to_owned(),
    }
}

pub(crate) fn replica_status(status: &ReplicaStatus) -> String {
    let state = match &status.state {
        ReplicaState::Waiting(wait) => format!("waiting for {}", word(wait)),
        other => word(other),
    };
    let facts = [Some(state), status.config.as_ref().map(config), at_risk(status.at_risk.writes)];
    facts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

fn is_active(active: &Config) -> String {
    format!("{} is active", config(active))
}

fn watermark(index: Index) -> String {
    format!("watermark is entry {}", index.0)
}

fn at_risk(writes: u64) -> Option<String> {
    (writes > 0).then(|| format!("{writes} write{} at risk", if writes == 1 { "" } else { "s" }))
}

fn outcome(outcome: &Outcome) -> String {
    if let Outcome::Read(it) = outcome { pieces(it) } else { word(outcome) }
}

fn entry(entry: &Entry) -> String {
    if let Entry::Write(it) = entry {
        format!("write {}", pieces([&it.piece]))
    } else {
        variant(entry)
    }
}

/// A configuration's epoch and the sites of its members, as in `config 2 {a,b}`.
fn config(config: &Config) -> String {
    let sites: Vec<_> = config.members.iter().map(|member| member.site.to_string()).collect();
    let text = format!("config {} {{{}}}", config.id.epoch, sites.join(","));
    match config.id.timeline.promotions {
        0 => text,
        timeline => format!("{text} of timeline {timeline}"),
    }
}

/// Each block's number and the word in it, as in `0="apple"`.
pub(crate) fn pieces<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> String {
    let block = |(block, piece): (u64, Piece)| match piece.content {
        Content::Data(data) => {
            format!("{block}=\"{}\"", String::from_utf8_lossy(&data).trim_end_matches('\0'))
        }
        Content::Zero(_) => format!("{block}=zeros"),
        Content::Lost(_) => format!("{block}=lost"),
    };
    blocks(pieces.into_iter().flat_map(blocks_of).map(block))
}

fn extents(extents: &[Extent]) -> String {
    blocks(extents.iter().flat_map(|extent| extent.blocks()))
}

fn blocks(blocks: impl Iterator<Item = impl ToString>) -> String {
    match &blocks.map(|block| block.to_string()).collect::<Vec<_>>()[..] {
        [] => "no blocks".to_owned(),
        [block] => format!("block {block}"),
        blocks => format!("blocks {}", blocks.join(", ")),
    }
}

/// Each site has one node and one gateway, whose ids are the site's index.
pub(crate) fn site(peer: Peer) -> Option<Site> {
    match peer {
        Peer::Node(NodeId(id)) | Peer::Gateway(GatewayId(id)) => Some(Site::BOTH[id as usize]),
        Peer::Witness(_) => None,
    }
}

pub(crate) fn name(peer: Peer) -> String {
    site(peer).map_or(word(&peer), |site| format!("{}-{site}", word(&peer)))
}

fn node(id: NodeId) -> String {
    name(Peer::Node(id))
}

/// The name of an enum's variant, without its fields.
fn variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

fn word(value: &impl Debug) -> String {
    variant(value).to_lowercase()
}
