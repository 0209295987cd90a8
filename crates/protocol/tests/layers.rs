//! The modules of `crates/protocol` import one another only in the way that ARCHITECTURE.md says.

use std::fs;
use std::path::{Path, PathBuf};

/// The top-level modules of the crate, from the bottom up. A module may use only those of lower
/// layers, so there is no cycle, and none of the three state machines uses another.
const LAYERS: &[&[&str]] = &[
    &["mutants", "util"],
    &["types"],
    &["log", "membership", "timers", "window"],
    &["dirty"],
    &["wire"],
    &["machine", "pace"],
    &["connections"],
    &["gateway", "node", "witness"],
];

fn layer_of(module: &str) -> usize {
    let layer = LAYERS.iter().position(|layer| layer.contains(&module));
    layer.unwrap_or_else(|| panic!("`{module}` is not in any layer"))
}

fn source_files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { source_files(&path) } else { vec![path] }).collect()
}

/// The first segment of each path in `paths`, which is the text after a `crate::`.
fn first_segments(paths: &str) -> Vec<&str> {
    let Some(group) = paths.strip_prefix('{') else {
        let mut words = paths.trim_start().split(|c: char| !c.is_alphanumeric() && c != '_');
        return words.next().into_iter().filter(|word| !word.is_empty()).collect();
    };
    let (mut segments, mut depth) = (first_segments(group), 0);
    for (at, character) in group.char_indices() {
        match character {
            '{' => depth += 1,
            '}' if depth == 0 => break,
            '}' => depth -= 1,
            ',' if depth == 0 => segments.extend(first_segments(&group[at + 1..])),
            _ => {}
        }
    }
    segments
}

/// The top-level modules that the code of a file names. The file's module is `depth` levels below
/// the crate's root.
fn modules_used(source: &str, depth: usize) -> Vec<String> {
    let mut code = String::new();
    let mut to_root = "super::".repeat(depth);
    for line in source.lines().filter(|line| !line.trim_start().starts_with("//")) {
        if line.starts_with("mod ") && line.ends_with('{') {
            to_root = "super::".repeat(depth + 1);
        }
        code += &line.replace(&to_root, "crate::");
    }
    let names = code.split("crate::").skip(1).flat_map(first_segments);
    let module = |name| match name {
        "Effect" | "Event" | "Machine" => "machine",
        name => name,
    };
    names.map(module).map(str::to_owned).collect()
}

#[test]
fn no_module_of_the_protocol_uses_one_beside_or_above_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for file in source_files(&root).iter().filter(|file| **file != root.join("lib.rs")) {
        let path = file.strip_prefix(&root).unwrap().with_extension("");
        let names =
            Vec::from_iter(path.iter().flat_map(|it| it.to_str()).filter(|it| *it != "mod"));
        for used in modules_used(&fs::read_to_string(file).unwrap(), names.len()) {
            let is_allowed = used == names[0] || layer_of(&used) < layer_of(names[0]);
            assert!(is_allowed, "{}.rs uses `{used}`", path.display());
        }
    }
}

#[test]
fn every_form_of_path_is_found() {
    let source = "
        use crate::{Effect, types::{ids, log},
            wire::message};
        use super::super::node::Node;
        use super::sibling;
        /// A link to [`crate::witness`] is not a dependency.
        fn fails() -> crate::gateway::Failure {}";
    assert_eq!(modules_used(source, 2), ["machine", "types", "wire", "node", "gateway"]);
}
