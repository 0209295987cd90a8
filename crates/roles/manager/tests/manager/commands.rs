//! Tickets, the settling of commands, and the audit trail.

use std::time::Duration;

use serde_json::{Value, json};
use twinsite_api::admin::{AuditFilter, GroupOptions, Outcome};
use twinsite_identity::Role;
use twinsite_manager::COMMAND_TIMEOUT;

use crate::deployment::*;
use crate::raw::Raw;

const PURGE: &str = "DELETE /v1/volumes/v?purge=true&force=true";

fn ticket(caller: &Raw, seconds: u32) -> String {
    let reply = caller.succeeds("POST /v1/commands", &json!({"valid_for_seconds": seconds}));
    reply["id"].as_str().unwrap().to_owned()
}

fn settle(lab: &Deployment, id: &str) -> Outcome {
    lab.client.settle(&name(id)).unwrap().outcome
}

#[test]
fn a_command_that_comes_after_its_ticket_its_settlement_or_its_manager_changes_nothing() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let admin = Raw::new(&lab, "admin");
    let [lapsed, settled, outlived] = [1, 300, 300].map(|seconds| ticket(&admin, seconds));
    let send = |id: &str| admin.send_as(Some(id), PURGE, &Value::Null).0;
    assert_eq!(settle(&lab, &settled), Outcome::Void);
    assert_eq!(send(&settled), 409);
    // The caller of a command that gets no answer waits like this.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(send(&lapsed), 410);
    assert_eq!([lapsed, settled].map(|id| settle(&lab, &id)), [Outcome::Void; 2]);
    lab.restart_manager(COMMAND_TIMEOUT);
    assert_eq!(send(&outlived), 410);

    assert_eq!(settle(&lab, &outlived), Outcome::Unknown);
    assert_eq!(lab.client.volumes(None).unwrap().len(), 1);
    assert_refused(lab.client.settle(&name("nonsense")), "not the id of a command");
}

#[test]
fn a_command_that_waits_for_its_group_can_be_made_void() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let admin = Raw::new(&lab, "admin");
    lab.nodes.clear();
    eventually(true, || lab.group().serving_sites.is_empty());
    let id = ticket(&admin, 300);
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| admin.send_as(Some(&id), PURGE, &Value::Null).0);
        lab.await_roles();
        assert_eq!(settle(&lab, &id), Outcome::Void);
        [A0, B0].into_iter().for_each(|node| lab.start_node(node));
        assert_eq!(purge.join().unwrap(), 409);
    });
    assert_eq!(lab.client.volumes(None).unwrap().len(), 1);
}

#[test]
fn a_purge_that_has_failed_erases_nothing_once_its_group_commits() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.restart_manager(SHORT);
    lab.world().commits_stall = true;
    assert_refused(lab.purge_volume("v"), "has not committed");
    lab.world().commits_stall = false;
    eventually(0, || lab.client.volumes(None).unwrap().len());
    lab.client.undelete_volume(&name("v"), None).unwrap();
    assert_eq!(lab.world().export("v"), Some(MIB));
}

#[test]
fn a_purge_whose_group_commits_only_after_its_ticket_erases_nothing() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let (admin, valid_for) = (Raw::new(&lab, "admin"), 5);
    lab.world().commits_stall = true;
    let id = ticket(&admin, valid_for);
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| admin.send_as(Some(&id), PURGE, &Value::Null).0);
        // The caller of a command that gets no answer waits like this.
        std::thread::sleep(Duration::from_secs(valid_for.into()));
        lab.world().commits_stall = false;
        assert_eq!(purge.join().unwrap(), 412);
    });
    assert_eq!(settle(&lab, &id), Outcome::Failed);
    lab.client.undelete_volume(&name("v"), None).unwrap();
}

#[test]
fn a_command_that_has_run_is_settled_as_done_and_never_runs_again() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let admin = Raw::new(&lab, "admin");
    let id = ticket(&admin, 300);
    let send = || admin.send_as(Some(&id), PURGE, &Value::Null).0;
    assert_eq!(send(), 200);
    lab.create_volume("v", MIB).unwrap();
    for _ in 0..2 {
        assert_eq!((send(), settle(&lab, &id)), (409, Outcome::Done));
        assert_refused(lab.client_as(Role::Operator).settle(&name(&id)), "another's command");
        lab.restart_manager(COMMAND_TIMEOUT);
    }
    assert_eq!(lab.client.volumes(None).unwrap().len(), 1);

    lab.lose_catalog(COMMAND_TIMEOUT);
    assert_eq!(settle(&lab, &id), Outcome::Unknown);
}

#[test]
fn a_command_whose_record_an_old_disk_lacks_is_never_called_void() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    let admin = Raw::new(&lab, "admin");
    let id = ticket(&admin, 300);
    let grow = json!({"size_bytes": 2 * MIB});
    assert_eq!(admin.send_as(Some(&id), "POST /v1/volumes/v/grow", &grow).0, 200);
    lab.manager = None;
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    // These make the trail longer than the lost one was.
    for _ in 0..8 {
        lab.client.back_up_catalog().ok();
        assert_eq!(settle(&lab, &id), Outcome::Unknown);
    }
}

#[test]
fn a_promotion_whose_manager_stops_is_not_settled_as_void() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let admin = Raw::new(&lab, "admin");
    lab.nodes.remove(&A0);
    lab.nodes.remove(&B0);
    lab.world().withholds_answers = true;
    eventually(true, || lab.group().serving_sites.is_empty());
    let (id, orders) = (ticket(&admin, 300), lab.world().witness_orders.len());
    let command = {
        let (id, body) = (id.clone(), serde_json::to_value(PROMOTE_B).unwrap());
        std::thread::spawn(move || admin.send_as(Some(&id), "POST /v1/groups/g/promote", &body))
    };
    eventually(true, || lab.world().witness_orders.len() > orders);
    lab.restart_manager(COMMAND_TIMEOUT);
    command.join().unwrap_err();
    assert_eq!(settle(&lab, &id), Outcome::Interrupted);
}

#[test]
fn the_audit_trail_has_each_change_export_and_refusal_once_and_no_key() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let after = lab.client.audit(AuditFilter::default()).unwrap().last().map(|it| it.number);
    let backup = lab.client.back_up_catalog().unwrap();
    lab.client.restore_catalog(backup).unwrap();
    lab.client.status().unwrap();
    lab.client_as(Role::Viewer).delete_volume(&name("v")).unwrap_err();
    lab.client_as(Role::Host).status().unwrap_err();
    lab.create_volume("v", MIB).unwrap_err();
    let hostile = json!({"name": "x\n\u{1b}[2J", "secret": "hunter2"});
    assert_eq!(Raw::new(&lab, "admin").send("POST /v1/groups", &hostile).0, 400);
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();

    lab.restart_manager(COMMAND_TIMEOUT);
    let trail = lab.client.audit(AuditFilter { after, limit: None }).unwrap();
    assert!(trail.iter().all(|it| it.call.address.starts_with("127.")), "{trail:?}");
    let lines =
        trail.iter().map(|it| format!("{} {}: {}", it.by, it.call.outcome, it.call.request));
    let expected = [
        "caller done: GET /v1/catalog",
        "caller done: POST /v1/catalog",
        "caller denied: DELETE /v1/volumes/v",
        "caller denied: GET /v1/status",
        r#"caller void: POST /v1/volumes access="auto" group="g" name="v" size_bytes=1048576"#,
        r#"admin void: POST /v1/groups name="x\n\u001b[2J" secret="(withheld)""#,
        "caller done: POST /v1/volumes/v/grow size_bytes=2097152",
    ];
    assert_eq!(Vec::from_iter(lines), expected);
}
