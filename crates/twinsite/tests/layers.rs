//! Dependencies point the way that ARCHITECTURE.md says.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// The folders of `crates/`, from the bottom up.
const LAYERS: [&str; 6] = ["protocol", "common", "io", "roles", "tools", "twinsite"];

/// None of these has a socket, a file, a thread or a clock.
const PURE: [&str; 14] = [
    "blake3",
    "bytes",
    "indexmap",
    "lz4_flex",
    "postcard",
    "rangemap",
    "rmp-serde",
    "roaring",
    "rustc-hash",
    "schemars",
    "serde",
    "smallvec",
    "thiserror",
    // Without its feature `random`.
    "twox-hash",
];

struct Crate {
    name: String,
    layer: usize,
    /// Those that are not only for tests, each with its layer if it is one of ours.
    needs: Vec<(String, Option<usize>)>,
}

fn crates() -> Vec<Crate> {
    let args = ["metadata", "--no-deps", "--offline", "--format-version=1"];
    let output = Command::new(env!("CARGO")).args(args).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let root = Path::new(metadata["workspace_root"].as_str().unwrap()).join("crates");
    let layer = |path: &Value| {
        let path = Path::new(path.as_str()?).strip_prefix(&root).unwrap();
        Some(LAYERS.iter().position(|layer| path.starts_with(layer)).expect("it is in a layer"))
    };
    let name = |item: &Value| item["name"].as_str().unwrap().to_owned();
    let read = |package: &Value| {
        let needs = package["dependencies"].as_array().unwrap().iter();
        let needs = needs.filter(|need| need["kind"] != "dev");
        Crate {
            name: name(package),
            layer: layer(&package["manifest_path"]).unwrap(),
            needs: needs.map(|need| (name(need), layer(&need["path"]))).collect(),
        }
    };
    metadata["packages"].as_array().unwrap().iter().map(read).collect()
}

fn needs_of(name: &str) -> Vec<(String, Option<usize>)> {
    crates().into_iter().find(|it| it.name == name).unwrap().needs
}

#[test]
fn no_crate_depends_on_a_higher_layer() {
    for Crate { name, layer, needs } in crates() {
        for (need, of) in needs {
            assert!(of.is_none_or(|of| of <= layer), "{name} depends on {need}");
        }
    }
}

#[test]
fn the_protocol_depends_on_nothing_that_does_io() {
    for (need, _) in needs_of("twinsite-protocol") {
        assert!(PURE.contains(&&*need), "is {need} free of I/O, clocks and randomness?");
    }
}

#[test]
fn the_audit_shares_no_code_with_what_it_checks() {
    for (need, layer) in needs_of("twinsite-audit") {
        assert_eq!(layer, None, "it depends on {need}");
    }
}
