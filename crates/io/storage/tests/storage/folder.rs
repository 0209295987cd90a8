//! Claiming a folder.

use twinsite_protocol::types::ids::WitnessId;
use twinsite_storage::{Folder, OpenError, Owner};

const WITNESS: Owner = Owner::Witness(WitnessId(0));

#[test]
fn a_folder_has_one_holder_at_a_time_and_one_owner_for_good() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("not/yet/there");
    assert!(!Folder::is_marked_for(&path, WITNESS));
    let held = Folder::claim(&path, WITNESS).unwrap();
    assert!(Folder::is_marked_for(&path, WITNESS) && !Folder::is_marked_for(&path, Owner::Manager));
    assert!(matches!(Folder::claim(&path, WITNESS).unwrap_err().reason, OpenError::InUse));
    std::fs::write(path.join("state"), "its own file").unwrap();
    drop(held);
    let error = Folder::claim(&path, Owner::Manager).unwrap_err().to_string();
    assert!(error.ends_with("it belongs to witness 0, not to the manager"), "{error}");
    Folder::claim(&path, WITNESS).unwrap();
}

#[test]
fn a_foreign_folder_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("thesis.tex"), "").unwrap();
    let error = Folder::claim(dir.path(), WITNESS).unwrap_err();
    assert!(matches!(error.reason, OpenError::Foreign { name } if name == "thesis.tex"));
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_later_format_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("FORMAT"), "twinsite format 99 witness 0\n").unwrap();
    let error = Folder::claim(dir.path(), WITNESS).unwrap_err();
    assert!(matches!(error.reason, OpenError::UnknownFormat { .. }));
}

#[test]
fn a_marker_that_is_lost_or_garbled_is_restored_for_its_owner_alone() {
    let dir = tempfile::tempdir().unwrap();
    let marker = dir.path().join("FORMAT");
    drop(Folder::claim(dir.path(), WITNESS).unwrap());
    let good = std::fs::read(&marker).unwrap();
    for harmed in [None, Some(&good[..20]), Some(&[0; 128][..])] {
        match harmed {
            Some(bytes) => std::fs::write(&marker, bytes).unwrap(),
            None => std::fs::remove_file(&marker).unwrap(),
        }
        assert!(Folder::claim(dir.path(), Owner::Manager).is_err());
        drop(Folder::claim(dir.path(), WITNESS).unwrap());
        assert_eq!(std::fs::read(&marker).unwrap(), good);
    }
}
