//! No record of a node can pass for another node, or stop the manager.

use serde_json::json;
use twinsite_api::admin::AddNode;
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::deployment::*;

fn names(lab: &Deployment) -> Vec<String> {
    lab.client.nodes().unwrap().nodes.into_iter().map(|node| node.name).collect()
}

#[test]
fn a_long_id_and_a_control_character_are_refused() {
    let lab = Deployment::new(1);
    let add = |id, rack: &str| {
        let (name, rack) = (name("new"), Some(rack.to_owned()));
        lab.client.add_node(&AddNode { name, id: NodeId(id), site: Site::A, rack, host: None })
    };
    for id in [A0.0 + (1 << 32), 77 + (1 << 40), u64::MAX] {
        assert_refused(add(id, "r"), "at most 4294967295");
    }
    assert_refused(add(77, "r\n"), "control character");
    assert_eq!(names(&lab), ["a-node-0", "b-node-0"]);
}

#[test]
fn a_stored_record_with_a_long_id_is_ignored() {
    let mut lab = Deployment::new(1);
    let mut records = json!([{"node": {"id": A0.0 + (1 << 32), "name": "new", "site": "a",
        "rack": null, "host": null, "duty": "in-service"}}]);
    records.sort_all_objects();
    let checksum = twox_hash::XxHash3_64::oneshot(records.to_string().as_bytes());
    let checksum = format!("{checksum:016x}");
    let backup = json!({"twinsite_catalog_format": 6, "checksum": checksum, "records": records});
    lab.client.restore_catalog(backup.to_string().into_bytes()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.create_group("g", Default::default()).unwrap();
    assert_eq!(names(&lab), ["a-node-0", "b-node-0"]);
}
