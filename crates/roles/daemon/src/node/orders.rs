//! Reports on all the lanes to the manager, and passes each its orders.

use std::sync::{Arc, Mutex};

use twinsite_api::sync::{self, DiskUse, LaneStatus, NodeOrder, NodeStatus, SyncThread, Update};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::status::{Changes, ReplicaStatus};
use twinsite_protocol::types::traffic::TrafficSample;
use twinsite_protocol::types::version::Version;

use super::diverged::DivergedHandle;
use super::lanes::Lanes;
use super::space::Space;
use super::usage::UsageMeter;
use crate::mailbox::MailboxSender;

/// What has happened in a lane since it was last asked.
pub(super) type News = (Changes<ReplicaStatus>, TrafficSample);

/// How another thread reaches a lane. Its methods block.
pub(super) struct LaneHandle {
    pub sender: MailboxSender<NodeInput, News>,
    pub diverged_data: DivergedHandle,
    pub usage: UsageMeter,
}

pub(super) fn follow_manager(lanes: Lanes, space: Space) -> SyncThread {
    let (manager, id) = (lanes.manager.clone(), lanes.settings.id);
    // Only the sync thread takes this lock.
    let ordered = Arc::new(Mutex::new(lanes));
    let (asked, in_force) = (ordered.clone(), manager.in_force.clone());
    let status = move || {
        let Lanes { running, engines, .. } = &mut *asked.lock().expect("a panic ends the process");
        let lanes = running.iter_mut().map(LaneHandle::status).collect::<Option<_>>()?;
        let may_name = in_force.get() >= Version::TAGGED;
        let master_key = engines.keys().in_use().map(|id| id.0);
        let disk = space.last_seen().map(|it| DiskUse {
            file_system: it.file_system.filter(|_| may_name),
            master_key,
            ..it
        });
        Some(NodeStatus { lanes, disk })
    };
    sync::node(&manager, id, status, move |lane, orders| {
        if let Some(lane) = ordered.lock().expect("a panic ends the process").get_or_start(lane) {
            orders.into_iter().for_each(|order| lane.apply(order));
        }
    })
}

impl LaneHandle {
    fn status(&mut self) -> Option<LaneStatus> {
        let (copies, traffic) = self.sender.status()?;
        Some(LaneStatus {
            copies: Update::Since(copies),
            diverged: self.diverged_data.status(),
            traffic,
            usage: self.usage.measure_if_due(),
        })
    }

    fn apply(&self, order: NodeOrder) {
        let LaneHandle { sender, diverged_data, .. } = self;
        match order {
            NodeOrder::Layout(layout) => sender.order(NodeInput::Layout(layout.into())),
            NodeOrder::DeleteGroup(group, volumes) => {
                sender.order(NodeInput::DeleteGroup(group, volumes));
            }
            NodeOrder::ResyncLimit(limit) => sender.order(NodeInput::ResyncLimit(limit)),
            NodeOrder::Probe(nodes) => sender.order(NodeInput::Probe(nodes)),
            NodeOrder::GiveUpUnsaved(group, below) => {
                sender.order(NodeInput::GiveUpUnsaved(group, below));
            }
            NodeOrder::WriteBack(group, order) => sender.order(NodeInput::WriteBack(group, order)),
            NodeOrder::ReadDiverged { order_id, set, from } => {
                diverged_data.read(order_id, set, from)
            }
            NodeOrder::DiscardDiverged(group, revision) => diverged_data.discard(group, revision),
            NodeOrder::NoteExported(group, revision) => {
                diverged_data.note_exported(group, revision)
            }
        }
    }
}
