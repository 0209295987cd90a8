//! Describes a record's JSON by what it shares with the last, so that a change to one volume does not
//! store its whole group again.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

/// The text is compared in pieces that end with this, which are the objects of its lists.
const SEPARATOR: &str = "},{";

/// A patch is a JSON array of these. A record is never an array.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Part {
    /// The start and the end of some bytes of the last JSON.
    Old(usize, usize),
    New(String),
}

/// Returns a patch, unless that would save less than half.
pub(super) fn between(old: &str, new: &str) -> Option<String> {
    let (mut starts, mut at) = (HashMap::new(), 0);
    for piece in old.split_inclusive(SEPARATOR) {
        starts.insert(piece, at);
        at += piece.len();
    }
    let mut parts = Vec::new();
    for piece in new.split_inclusive(SEPARATOR) {
        match (parts.last_mut(), starts.get(piece)) {
            (Some(Part::Old(_, end)), _) if old[*end..].starts_with(piece) => *end += piece.len(),
            (_, Some(start)) => parts.push(Part::Old(*start, start + piece.len())),
            (Some(Part::New(text)), None) => text.push_str(piece),
            (_, None) => parts.push(Part::New(piece.to_owned())),
        }
    }
    let patch = serde_json::to_string(&parts).expect("a patch is plain data");
    (patch.len() < new.len() / 2).then_some(patch)
}

/// Returns the JSON that `text` is or describes, or `None` if it is a patch that does not fit `old`.
pub(super) fn apply(old: &str, text: &str) -> Option<String> {
    if !text.starts_with('[') {
        return Some(text.to_owned());
    }
    let parts: Vec<Part> = serde_json::from_str(text).ok()?;
    let texts = parts.iter().map(|part| match part {
        Part::Old(start, end) => old.get(*start..*end),
        Part::New(text) => Some(text.as_str()),
    });
    texts.collect()
}

#[test]
fn a_patch_has_a_pinned_format_and_gives_the_new_text() {
    let list = |ids: &[u32]| String::from_iter(ids.iter().map(|id| format!("é{id:035}}},{{")));
    let (old, new) = (list(&[1, 2, 2, 3, 4]), list(&[4, 1, 2, 2]) + "\"x\"");
    let patch = between(&old, &new).unwrap();
    assert_eq!(patch, r#"[[160,200],[0,120],"\"x\""]"#);
    assert_eq!(apply(&old, &patch), Some(new));
    assert_eq!(
        [apply("", &patch), apply(&old, "[[1,9]]"), between(&old, "{}")],
        [None, None, None]
    );
}
