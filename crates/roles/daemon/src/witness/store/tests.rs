use std::fs;

use serde::Deserialize;
use tempfile::TempDir;

use super::*;

const DATABASE: &str = "group-records.redb";

/// Adds to a group's text, so that a change which is lost, repeated or out of order shows.
#[derive(Serialize, Deserialize)]
struct Add(String);

impl Change for Add {
    type Record = String;

    fn apply(self, group: GroupId, records: &mut BTreeMap<GroupId, String>) {
        records.entry(group).or_default().push_str(self.0.trim());
    }

    fn is_whole(&self) -> bool {
        false
    }
}

struct Rig {
    dir: TempDir,
    store: Store<Add>,
}

/// The contents of the database and of the ring.
#[derive(Clone)]
struct Files(Vec<u8>, Vec<u8>);

impl Rig {
    fn new() -> Rig {
        let dir = tempfile::tempdir().unwrap();
        Rig { store: Store::open(dir.path()).unwrap().0, dir }
    }

    /// Each letter is a change, and takes `len` bytes of the ring.
    fn add(&mut self, letters: &str, len: usize) {
        let change = |letter| (GroupId(1), Add(format!("{letter}{}", " ".repeat(len))));
        self.store.save(letters.chars().map(change).collect()).unwrap();
    }

    fn fold(&mut self) {
        self.store.begin_fold().and_then(|()| self.store.end_fold()).unwrap();
    }

    fn files(&mut self) -> Files {
        if self.store.folding.is_some() {
            self.store.end_fold().unwrap();
        }
        let read = |name| fs::read(self.dir.path().join(name)).unwrap();
        Files(read(DATABASE), read(ring::FILE))
    }
}

impl Files {
    /// Starts on these files, and returns the text. There is none if they are found damaged.
    fn open(&self) -> (Rig, Option<String>) {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(DATABASE), &self.0).unwrap();
        if !self.1.is_empty() {
            fs::write(dir.path().join(ring::FILE), &self.1).unwrap();
        }
        let (store, mut known) = Store::open(dir.path()).unwrap();
        assert_eq!(known.is_empty(), dir.path().join("group-records.unreadable").exists());
        (Rig { dir, store }, known.pop().map(|(_, text)| text))
    }

    fn text(&self) -> Option<String> {
        self.open().1
    }

    fn with_rot_at(&self, offset: u64) -> Files {
        let mut files = self.clone();
        files.1[offset as usize + 20] ^= 1;
        files
    }
}

#[test]
fn changes_outlive_folds_laps_and_restarts() {
    let (mut rig, mut text) = (Rig::new(), String::new());
    for letters in ["a", "bcd", "efghijklmn", "o", "pqrstuvwxyz"] {
        rig.add(letters, 3 << 20);
        text += letters;
        assert_eq!(rig.files().text().as_ref(), Some(&text));
    }
    assert!(rig.store.ring.end() > 2 * ring::LEN);
    let mut rig = rig.files().open().0;
    assert_eq!(rig.files().text().as_ref(), Some(&text));
    rig.add("!", 0);
    assert_eq!(rig.files().text(), Some(text + "!"));
}

#[test]
fn a_full_ring_waits_for_the_fold() {
    let mut rig = Rig::new();
    rig.add("a", 0);
    rig.fold();
    // This fold takes nothing in, and lasts until the test is about to fill the ring.
    let (database, (release, released)) = (rig.store.idle.take(), std::sync::mpsc::channel());
    let hang = move || released.recv().map(|()| Ok(database.unwrap())).unwrap();
    rig.store.folding = Some(thread::spawn(hang));
    "bcd".chars().for_each(|letter| rig.add(&letter.to_string(), 10 << 20));
    release.send(()).unwrap();
    rig.add("e", 10 << 20);
    assert!(rig.store.folded + ring::LEN >= rig.store.ring.end());
    assert_eq!(rig.files().text().unwrap(), "abcde");
}

#[test]
fn a_torn_append_takes_only_itself_and_an_earlier_hole_is_damage() {
    let mut rig = Rig::new();
    let offsets = ["a", "b", "c"].map(|letter| {
        let offset = rig.store.ring.end();
        rig.add(letter, 2000);
        offset
    });
    let files = rig.files();
    assert_eq!(files.with_rot_at(offsets[1]).text(), None);
    let (mut rig, text) = files.with_rot_at(offsets[2] + 1024).open();
    assert_eq!(text.unwrap(), "ab");
    rig.add("d", 0);
    assert_eq!(rig.files().text().unwrap(), "abd");
}

/// Whichever file goes back, the result is the disk of some moment or an empty one.
#[test]
fn files_of_different_ages_never_make_up_a_state() {
    let mut rig = Rig::new();
    let mut ages = Vec::new();
    for letter in ["a", "b", "c"] {
        rig.add(letter, 0);
        if letter == "b" {
            rig.fold();
        }
        ages.push(rig.files());
    }
    let mut rig = rig.files().open().0;
    rig.add("d", 0);
    ages.push(rig.files());
    let text = |database: usize, ring: usize| {
        Files(ages[database].0.clone(), ages[ring].1.clone()).text().unwrap_or_default()
    };
    assert_eq!([text(0, 2), text(2, 1), text(2, 3), text(3, 3)], ["abc", "ab", "abc", "abcd"]);
    assert_eq!([text(2, 0), text(3, 2)], ["", ""]);
}

#[test]
fn a_ring_that_is_missing_or_cut_short_is_damage() {
    let mut rig = Rig::new();
    rig.add("a", 0);
    rig.fold();
    rig.add("b", 0);
    let Files(database, ring) = rig.files();
    for len in [0, 1024, ring.len() / 2] {
        assert_eq!(Files(database.clone(), ring[..len].to_vec()).text(), None);
    }
}
