//! An old catalog meets volumes that have been renamed or undeleted.

use twinsite_api::admin::{DeleteVolume, GroupOptions};

use crate::catalog::{back_up, restore};
use crate::deployment::*;

fn with_two_hosts() -> Deployment {
    let lab = Deployment::with_volume(GroupOptions::default());
    for host in ["detached", "kept"] {
        lab.client.attach(&name("v"), &name(host)).unwrap();
    }
    lab
}

/// The hosts that the gateway has for `w`, once it has all that the catalog says of the volume.
fn hosts_at_the_gateway(lab: &Deployment) -> Vec<String> {
    eventually(true, || lab.client.volumes(None).unwrap().iter().any(|it| it.name != name("v")));
    lab.client.attach(&lab.client.volumes(None).unwrap()[0].name, &name("last")).unwrap();
    let hosts =
        || Vec::from_iter(lab.world().directory.volumes["w"].hosts.keys().map(|it| it.to_string()));
    eventually(true, || hosts().contains(&"last".to_owned()));
    hosts()
}

#[test]
fn an_old_catalog_keeps_just_the_hosts_that_have_not_been_detached() {
    for backup_step in 0..2 {
        for rename_step in 0..2 {
            let (mut lab, mut backup) = (with_two_hosts(), Vec::new());
            for step in 0..2 {
                if step == backup_step {
                    backup = back_up(&mut lab);
                }
                let volume = lab.client.volumes(None).unwrap().remove(0).name;
                match step == rename_step {
                    true => lab.client.rename_volume(&volume, name("w")).unwrap(),
                    false => lab.client.detach(&volume, &name("detached")).unwrap(),
                };
            }
            restore(&mut lab, &backup);
            assert_eq!(hosts_at_the_gateway(&lab), ["kept", "last"]);
        }
    }
}

#[test]
fn an_old_catalog_revives_no_attachment_that_a_deletion_has_ended() {
    for names in [&["w"][..], &["u", "w"]] {
        let mut lab = with_two_hosts();
        let backup = back_up(&mut lab);
        lab.client
            .delete_volume_with(&name("v"), DeleteVolume { force: true, purge: false })
            .unwrap();
        lab.client.undelete_volume(&name("v"), Some(name(names[0]))).unwrap();
        if let [old, new] = names {
            lab.client.rename_volume(&name(old), name(new)).unwrap();
        }
        restore(&mut lab, &backup);
        assert_eq!(hosts_at_the_gateway(&lab), ["last"]);
    }
}

#[test]
fn a_deleted_volume_is_not_listed_under_a_name_that_it_had_given_up() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let backup = back_up(&mut lab);
    lab.client.rename_volume(&name("v"), name("w")).unwrap();
    lab.client.delete_volume(&name("w")).unwrap();
    restore(&mut lab, &backup);
    eventually(1, || lab.client.deleted_volumes(None).unwrap().len());
    assert_refused(lab.client.undelete_volume(&name("v"), None), "no deleted volume");
}

#[test]
fn an_old_catalog_keeps_the_hosts_of_a_volume_that_has_been_undeleted() {
    for is_lost in [false, true] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        lab.client.delete_volume(&name("v")).unwrap();
        let (saved, disk) = (lab.client.back_up_catalog().unwrap(), back_up(&mut lab));
        lab.client.undelete_volume(&name("v"), Some(name("w"))).unwrap();
        // That is the gateway's own name.
        lab.client.attach(&name("w"), &name("caller")).unwrap();
        if is_lost {
            lab.lose_catalog(twinsite_manager::COMMAND_TIMEOUT);
            // This waits for the gateway's directory.
            lab.create_volume("u", MIB).unwrap_err();
            lab.client.restore_catalog(saved).unwrap();
        } else {
            restore(&mut lab, &disk);
        }
        let hosts = || lab.client.volumes(None).unwrap().pop().map(|it| it.hosts);
        eventually(Some(vec![name("caller")]), hosts);
    }
}

#[test]
fn an_old_catalog_withdraws_no_volume_that_has_been_undeleted() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.client.delete_volume(&name("v")).unwrap();
    let backup = back_up(&mut lab);
    lab.client.undelete_volume(&name("v"), Some(name("w"))).unwrap();
    restore(&mut lab, &backup);
    assert_eq!(hosts_at_the_gateway(&lab), ["last"]);
}

#[test]
fn nobody_takes_a_name_that_the_manager_makes_from_an_id() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.create_volume("old", MIB).unwrap();
    let id = lab.client.volume(&name("old")).unwrap().id;
    lab.client.delete_volume(&name("old")).unwrap();
    let words = "only the manager gives";
    for taken in [format!("deleted-{id}"), format!("volume-{id}"), format!("deleted-{:016}", 1)] {
        assert_refused(lab.create_volume(&taken, MIB), words);
        assert_refused(lab.client.rename_volume(&name("v"), name(&taken)), words);
    }
    let another = name(&format!("volume-{:016}", 1));
    assert_refused(lab.client.undelete_volume(&name("old"), Some(another)), words);
    assert_refused(lab.create_group(&format!("group-{id}{id}"), GroupOptions::default()), words);
    lab.create_volume("volume-1", MIB).unwrap();
}

#[test]
fn a_draft_is_named_only_if_no_promotion_has_followed_its_filling() {
    use twinsite_api::admin::{CreateVolume, SetVolume};

    let lab = Deployment::with_volume(GroupOptions::default());
    let (draft, access) = (name("draft"), Default::default());
    let request = CreateVolume {
        name: draft.clone(),
        group: name("g"),
        size_bytes: MIB,
        access,
        draft: true,
    };
    assert!(lab.client.create_volume(&request).unwrap().draft);
    lab.world().promote(twinsite_protocol::types::ids::Site::B).unwrap();
    eventually(1, || lab.group().serving_sites.len());
    // The manager has heard the promoted copy once that has committed this.
    lab.create_volume("w", MIB).unwrap();
    assert_refused(lab.client.rename_volume(&draft, name("whole")), "has been promoted since");
    lab.client.set_volume(&draft, &SetVolume { access }).unwrap();
    assert!(!lab.client.rename_volume(&draft, name("whole")).unwrap().draft);
}
