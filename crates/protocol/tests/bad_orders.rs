//! A node refuses the orders that would stop it for good, or destroy what nobody has deleted.

mod common;

use twinsite_protocol::node::{
    DurableState, Node, NodeInput, NodeOptions, NodeOutput, OrderRefused,
};
use twinsite_protocol::types::extent::VOLUME_SIZE_MAX;
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, ShardIndex, Site, VolumeId, WitnessId};
use twinsite_protocol::types::layout::{InvalidLayout, Layout, VolumeSpec};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::{Effect, Event, Machine};

use self::common::{layout, poll};

const NOW: Instant = Instant(0);
const VOLUME: VolumeSpec = VolumeSpec { id: VolumeId(7), shard: ShardIndex(0), size: 4096 };

fn node() -> Node {
    let options = NodeOptions { id: NodeId(0), witnesses: vec![WitnessId(0)], seed: 1 };
    Node::new(options, DurableState::default(), Lsn(0), NOW)
}

fn with_volumes(volumes: &[VolumeSpec]) -> Layout {
    Layout { founded: true, volumes: volumes.to_vec(), ..layout() }
}

fn refusal(node: &mut Node, order: NodeInput) -> Option<OrderRefused> {
    node.handle(NOW, Event::Local(order));
    poll(node, NOW).into_iter().find_map(|effect| match effect {
        Effect::Local(NodeOutput::Refused(_, refusal)) => Some(refusal),
        _ => None,
    })
}

#[test]
fn an_invalid_layout_is_refused() {
    let huge = VolumeSpec { size: VOLUME_SIZE_MAX + 512, ..VOLUME };
    let unaligned = VolumeSpec { size: 1000, ..VOLUME };
    let misplaced = VolumeSpec { shard: ShardIndex(1), ..VOLUME };
    let first_placement = vec![layout().placements[0]];
    for (layout, why) in [
        (with_volumes(&[huge]), InvalidLayout::BadSize(huge)),
        (with_volumes(&[unaligned]), InvalidLayout::BadSize(unaligned)),
        (with_volumes(&[misplaced]), InvalidLayout::NoSuchShard(misplaced)),
        (with_volumes(&[VOLUME, VOLUME]), InvalidLayout::RepeatedVolume(VOLUME.id)),
        (
            Layout { vacating: first_placement.clone(), ..layout() },
            InvalidLayout::RepeatedNode(NodeId(0)),
        ),
        (
            Layout { placements: first_placement, ..layout() },
            InvalidLayout::MissingCopy { shard: ShardIndex(0), site: Site::B },
        ),
    ] {
        let mut node = node();
        assert_eq!(refusal(&mut node, NodeInput::Layout(layout.into())), Some(why.into()));
        assert_eq!(node.status(NOW), []);
    }
}

#[test]
fn a_group_is_deleted_only_by_an_order_that_names_all_its_volumes() {
    let mut node = node();
    assert_eq!(refusal(&mut node, NodeInput::Layout(with_volumes(&[VOLUME]).into())), None);

    let too_old = NodeInput::DeleteGroup(GroupId(0), Vec::new());
    assert_eq!(refusal(&mut node, too_old), Some(OrderRefused::GroupNotEmpty(VOLUME.id)));
    assert_eq!(node.status(NOW).len(), 1);

    assert_eq!(refusal(&mut node, NodeInput::DeleteGroup(GroupId(0), vec![VOLUME.id])), None);
    assert_eq!(node.status(NOW), []);
}
