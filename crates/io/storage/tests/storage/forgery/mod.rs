//! Files whose checksums are good and whose contents are not. `scripts/fuzz` makes them up with
//! these two harnesses, and each input below once made recovery panic or hang.

mod checkpoint;
mod journal;

use twinsite_storage::OpenError;

#[test]
fn the_forgers_get_past_the_checksums() {
    // The record in this batch is the start of a number, and no more.
    let unfinished = journal::recover_from(&[0, 0, 5, 1, 0, 0, 0, 0xff]);
    assert!(matches!(unfinished, Err(OpenError::Undecodable { .. })));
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
        assert!(matches!(journal::recover_from(input), Err(OpenError::BadBatch { .. })), "{why}");
    }
}

#[test]
fn a_batch_that_is_longer_than_its_file_is_a_torn_tail() {
    journal::recover_from(&[0x08, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff]).unwrap();
}

#[test]
fn an_invalid_checkpoint_is_refused() {
    let inputs: [(&str, &[u8]); 17] = [
        ("the ring has no size", &[1, 1, 1, 0]),
        ("batches have no alignment", &[3, 1, 1, 0]),
        ("segments have no blocks", &[28, 1, 1, 0]),
        ("blocks lie beyond their segment", &[28, 1, 1, 1]),
        ("files have no segments", &[29, 1, 1, 0]),
        ("merging would never end", &[33, 1, 1, 0]),
        ("folding would never end", &[34, 1, 1, 0]),
        ("a volume has no layer", &[38, 2, 1, 0]),
        ("a layer is used twice", &[44, 1, 1, 2]),
        ("the next layer exists already", &[45, 1, 1, 2]),
        ("a leaf lies before its section", &[48, 1, 1, 8]),
        ("a leaf reaches beyond its zone", &[51, 1, 1, 8]),
        ("a page is used twice", &[53, 1, 1, 1]),
        ("a page is free", &[53, 1, 1, 100]),
        ("an entry would not fit in a page", &[64, 1, 12, 1, 0, 0, 9, 9, 9, 9, 9, 9, 9, 9, 0]),
        (
            "a buffered block would make a leaf that ends too late",
            &[
                84, 1, 12, 1, 0, 0, 9, 9, 9, 9, 9, 9, 9, 0, 0, 85, 1, 8, 255, 255, 255, 255, 255,
                255, 255, 1,
            ],
        ),
        ("a section starts within a zone", &[66, 1, 1, 1]),
    ];
    for (why, input) in inputs {
        assert!(matches!(checkpoint::recover_from(input), Err(OpenError::NoCheckpoint)), "{why}");
    }
}
