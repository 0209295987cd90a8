//! When a volume that a copy or a restore fills begins and ceases to be a draft.

use twinsite_api::admin::{CreateVolume, DeleteVolume, Error, GroupOptions, VolumeView};

use crate::catalog::{back_up, restore};
use crate::deployment::*;

const DRAFT: &str = "copying-0123456789abcdef";

fn create_draft(lab: &Deployment, called: &str) -> Result<VolumeView, Error> {
    let (name, group, access) = (name(called), name("g"), Default::default());
    lab.client.create_volume(&CreateVolume { name, group, size_bytes: MIB, access, draft: true })
}

fn delete(lab: &Deployment, volume: &str) {
    let request = DeleteVolume { force: true, purge: false };
    lab.client.delete_volume_with(&name(volume), request).unwrap();
}

#[test]
fn an_undeleted_draft_stays_one_only_under_its_own_name() {
    let lab = Deployment::with_volume(GroupOptions::default());
    create_draft(&lab, DRAFT).unwrap();
    delete(&lab, DRAFT);
    assert!(lab.client.undelete_volume(&name(DRAFT), None).unwrap().draft);
    delete(&lab, DRAFT);
    assert!(!lab.client.undelete_volume(&name(DRAFT), Some(name("new"))).unwrap().draft);
}

#[test]
fn an_old_catalog_takes_no_finished_copy_for_a_draft() {
    for is_deleted in [false, true] {
        let mut lab = Deployment::with_volume(GroupOptions::default());
        let id = create_draft(&lab, DRAFT).unwrap().id;
        let backup = back_up(&mut lab);
        lab.client.rename_volume(&name(DRAFT), name("new")).unwrap();
        if is_deleted {
            delete(&lab, "new");
        }
        restore(&mut lab, &backup);
        let nameless = name(&format!("volume-{id}"));
        if is_deleted {
            eventually(1, || lab.client.deleted_volumes(None).unwrap().len());
            // Not even this name makes it a draft again.
            lab.client.undelete_volume(&nameless, None).unwrap();
        }
        eventually(Some(false), || lab.client.volume(&nameless).ok().map(|it| it.draft));
    }
}

/// A catalog that has adopted a draft, or recorded it at version 20, has it as any other volume.
#[test]
fn a_copy_that_goes_on_makes_its_volume_a_draft_again() {
    let lab = Deployment::with_volume(GroupOptions::default());
    lab.create_volume(DRAFT, MIB).unwrap();
    let before = lab.client.volume(&name(DRAFT)).unwrap();
    let after = create_draft(&lab, DRAFT).unwrap();
    assert_eq!((before.draft, after.draft, after.id), (false, true, before.id));
}

#[test]
fn no_other_volume_can_be_made_a_draft() {
    let lab = Deployment::with_volume(GroupOptions::default());
    let dated = "restoring-20310131";
    for volume in ["w", dated] {
        lab.create_volume(volume, MIB).unwrap();
        assert_refused(create_draft(&lab, volume), "already exists");
    }
    lab.client.rename_volume(&name("w"), name(DRAFT)).unwrap();
    assert_refused(create_draft(&lab, DRAFT), "already exists");
}
