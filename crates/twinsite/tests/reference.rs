//! What a package installs beside the binary.

#[path = "reference/documents.rs"]
mod documents;

use std::process::Command;

const TWINSITE: &str = env!("CARGO_BIN_EXE_twinsite");

#[test]
fn bash_completes_a_subcommand() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(twinsite group prom) COMP_CWORD=2
        _twinsite twinsite prom group
        echo "${COMPREPLY[@]}""#;
    let output = Command::new("bash").args(["-c", script, TWINSITE]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "promote\n", "{output:?}");
}

#[test]
fn every_command_has_a_manual_page() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("man/man1");
    assert!(Command::new(TWINSITE).arg("man").arg(&dir).status().unwrap().success());
    let page = |name: &str| std::fs::read_to_string(dir.join(name)).unwrap();
    assert!(page("twinsite.1").contains(r"twinsite\-status(1)"));
    assert!(page("twinsite-group-promote.1").contains(r"accept\-data\-loss"));
}
