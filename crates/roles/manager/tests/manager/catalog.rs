//! The catalog is lost, restored from a backup, or wanted by somebody else.

use twinsite_api::admin::GroupOptions;
use twinsite_manager::{PATIENCE, Server};

use crate::deployment::*;

fn back_up(lab: &mut Deployment) -> Vec<u8> {
    lab.manager = None;
    let backup = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(PATIENCE);
    backup
}

fn restore(lab: &mut Deployment, backup: &[u8]) {
    lab.manager = None;
    std::fs::write(lab.catalog_file(), backup).unwrap();
    lab.restart_manager(PATIENCE);
}

/// Stops the manager while it waits for a node to found group `g`, and returns its catalog.
fn crash_while_founding(lab: &mut Deployment) -> Vec<u8> {
    lab.world().blank.insert(B0);
    let manager = lab.manager.take();
    std::thread::scope(|scope| {
        let creation = scope.spawn(|| lab.create_group("g", GroupOptions::default()));
        eventually(2, || lab.world().copies());
        drop(manager);
        assert!(creation.join().unwrap().is_err());
    });
    lab.world().blank.clear();
    std::fs::read(lab.catalog_file()).unwrap()
}

#[test]
fn an_empty_catalog_deletes_nothing() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.manager = None;
    std::fs::remove_dir_all(&lab.settings.dir).unwrap();
    lab.restart_manager(PATIENCE);
    assert_eq!(lab.client.status().unwrap().groups, []);

    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("w", MIB).unwrap();
    assert_eq!(lab.world().copies(), 4);
    assert_eq!(lab.world().export("v"), Some(MIB));
}

#[test]
fn an_old_catalog_deletes_nothing_and_outranks_the_nodes() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = back_up(&mut lab);
    lab.create_volume("later", MIB).unwrap();
    lab.client.grow_volume(&name("v"), 2 * MIB).unwrap();
    lab.manager = None;
    // As if the lost catalog had been kept by a clock far in the future.
    for layouts in lab.world().layouts.values_mut() {
        layouts.values_mut().for_each(|layout| layout.revision *= 2);
    }
    restore(&mut lab, &backup);

    lab.create_volume("w", MIB).unwrap();
    assert_eq!(["v", "later"].map(|name| lab.world().export(name)), [Some(2 * MIB), Some(MIB)]);
    lab.client.delete_volume(&name("v")).unwrap();
    lab.client.delete_volume(&name("w")).unwrap();
    assert_refused(lab.client.delete_group(&name("g")), "catalog is out of date");
    assert_eq!(lab.world().only_group().volumes.len(), 1);
}

#[test]
fn an_old_catalog_does_not_give_a_name_back_to_a_deleted_volume() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = back_up(&mut lab);
    lab.client.delete_volume(&name("v")).unwrap();
    lab.create_volume("v", 2 * MIB).unwrap();
    restore(&mut lab, &backup);

    lab.create_volume("w", MIB).unwrap();
    eventually(Some(MIB), || lab.world().export("w"));
    assert_eq!(lab.world().export("v"), Some(2 * MIB));
}

#[test]
fn a_founding_cut_short_by_a_crash_is_cleared_up() {
    let mut lab = Deployment::new(1);
    crash_while_founding(&mut lab);
    lab.restart_manager(PATIENCE);
    assert_eq!(lab.client.status().unwrap().groups, []);
    eventually(0, || lab.world().copies());
}

#[test]
fn a_catalog_older_than_a_founding_leaves_the_group_alone() {
    let mut lab = Deployment::new(1);
    let backup = crash_while_founding(&mut lab);
    // In the history that the backup has missed, the founding went through.
    let layout = lab.world().layouts.get_mut(&A0).unwrap().values_mut().next().map(|layout| {
        (layout.founded, layout.revision) = (true, layout.revision + 1);
        layout.clone()
    });
    restore(&mut lab, &backup);

    lab.create_group("g", GroupOptions::default()).unwrap();
    lab.create_volume("v", MIB).unwrap();
    assert_eq!(lab.world().copies(), 4);
    assert!(lab.world().layouts[&A0].values().any(|kept| Some(kept) == layout.as_ref()));
}

#[test]
fn a_folder_has_one_manager() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let error = Server::start(lab.settings.clone(), PATIENCE).map(drop).unwrap_err();
    assert!(error.to_string().contains("cannot use the folder"), "{error}");
    lab.create_volume("w", MIB).unwrap();
}
