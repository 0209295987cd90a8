//! Files whose checksums are good and whose contents are not. `scripts/fuzz` makes them up with
//! these two harnesses, and each input below once made recovery panic or hang.

mod checkpoint;
mod journal;

use twinsite_storage::{OpenError, Senseless};

#[test]
fn the_forgers_get_past_the_checksums() {
    // The record in this batch is the start of a number, and no more.
    let unfinished = journal::recover_from(&[0, 0, 5, 1, 0, 0, 0, 0xff]);
    assert!(matches!(
        unfinished,
        Err(OpenError::SenselessJournal { reason: Senseless::Encoding(_), .. })
    ));
    journal::recover_from(&[0, 0, 5, 1, 0, 0, 0, 7]).unwrap();
    checkpoint::recover_from(&[]).unwrap();
}

#[test]
fn an_invalid_batch_is_refused() {
    let inputs: [(&str, &[u8]); 4] = [
        ("it repeats a record", &[0, 0, 5, 1, 0, 0, 0, 7, 0, 0, 5, 1, 0, 0, 0, 7]),
        ("it ends within a length", &[0x3b, 0x0a, 0x0a, 0x3f]),
        ("it ends within a record", &[0, 0, 4, 0xff, 0, 0, 0]),
        ("it follows a gap", &[0, 5, 5, 1, 0, 0, 0, 7]),
    ];
    for (why, input) in inputs {
        let outcome = journal::recover_from(input);
        assert!(
            matches!(outcome, Err(OpenError::SenselessJournal { reason: Senseless::Batch, .. })),
            "{why}"
        );
    }
}

#[test]
fn a_batch_that_is_longer_than_its_file_is_a_torn_tail() {
    journal::recover_from(&[0x08, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff]).unwrap();
}

#[test]
fn an_invalid_checkpoint_is_refused() {
    let inputs: [(&str, &[u8]); 12] = [
        ("the ring has no size", &[1, 1, 1, 0]),
        ("batches have no alignment", &[3, 1, 1, 0]),
        ("a volume has no layer", &[30, 2, 1, 0]),
        ("a layer is used twice", &[37, 1, 1, 2]),
        ("the next layer exists already", &[39, 1, 1, 2]),
        ("a leaf reaches beyond its zone", &[49, 1, 1, 8]),
        ("a page is used twice", &[52, 1, 1, 2]),
        ("a page is free", &[52, 1, 1, 100]),
        ("segments have no blocks", &[86, 1, 1, 0]),
        ("blocks lie beyond their segment", &[86, 1, 1, 1]),
        ("files have no segments", &[87, 1, 1, 0]),
        ("folding would never end", &[103, 1, 1, 0]),
    ];
    for (why, input) in inputs {
        assert!(matches!(checkpoint::recover_from(input), Err(OpenError::NoCheckpoint)), "{why}");
    }
}
