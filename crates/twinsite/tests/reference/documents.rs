//! The documents' links lead somewhere, and their commands and flags exist.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::TWINSITE;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The Markdown files at or under a path of the repository.
fn pages(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|it| pages(&it.unwrap().path())).collect(),
        Err(_) => Vec::from_iter((path.extension() == Some("md".as_ref())).then(|| path.into())),
    }
}

fn pages_in(names: &[&str]) -> Vec<(PathBuf, String)> {
    let paths = names.iter().flat_map(|name| pages(&Path::new(ROOT).join(name)));
    paths.map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

/// A page's text without its code, and then each line and span of its code.
fn prose_and_code(page: &str) -> (String, Vec<String>) {
    let (mut prose, mut code, mut is_fenced) = (String::new(), Vec::new(), false);
    for line in page.replace("\\\n", "").lines() {
        if line.trim_start().starts_with("```") {
            is_fenced = !is_fenced;
        } else if is_fenced || line.starts_with("    ") {
            code.push(line.trim().to_owned());
        } else {
            // A heading's anchor includes its code.
            let step = if line.starts_with('#') { 1 } else { 2 };
            prose.extend(line.split('`').step_by(step).chain(["\n"]));
            code.extend(line.split('`').skip(1).step_by(2).map(String::from));
        }
    }
    (prose, code)
}

/// The anchors that GitHub gives a page's headings.
fn anchors(page: &str) -> BTreeSet<String> {
    let (prose, _) = prose_and_code(page);
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)).collect()
    };
    prose.lines().filter(|line| line.starts_with('#')).map(anchor).collect()
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.into() } else { from.with_file_name(file) };
    match anchor {
        "" => target.exists(),
        _ => fs::read_to_string(target).is_ok_and(|page| anchors(&page).contains(anchor)),
    }
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let top = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "CHANGELOG.md"];
    let folders = ["docs", "journal", "checks", "platforms"];
    let (mut count, mut broken) = (0, Vec::new());
    for (path, page) in pages_in(&[top, folders].concat()) {
        let (prose, _) = prose_and_code(&page);
        let links = prose.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        for link in links.filter(|it| !it.contains("://")) {
            count += 1;
            if !leads_somewhere(&path, link) {
                broken.push(format!("{}: {link}", path.strip_prefix(ROOT).unwrap().display()));
            }
        }
    }
    assert!(count > 1000, "only {count} links were found");
    assert!(broken.is_empty(), "{broken:#?}");
}

/// What the binary says of each command that has been asked about.
#[derive(Default)]
struct Helps(HashMap<Vec<String>, String>);

impl Helps {
    fn of(&mut self, command: &[String]) -> &str {
        self.0.entry(command.to_vec()).or_insert_with(|| {
            let output = Command::new(TWINSITE).args(command).arg("-h").output().unwrap();
            String::from_utf8(output.stdout).unwrap()
        })
    }

    fn subcommands(&mut self, command: &[String]) -> Vec<String> {
        let lines = self.of(command).lines().skip_while(|it| *it != "Commands:").skip(1);
        lines.map_while(|line| line.split_whitespace().next().map(String::from)).collect()
    }

    /// The first of a command line's words that the binary would not know.
    fn unknown<'a>(&mut self, words: &[&'a str]) -> Option<&'a str> {
        let mut command = Vec::new();
        let mut rest = words.iter().copied();
        while let Some(word) = rest.next() {
            let subcommands = self.subcommands(&command);
            if ["--lab", "--api", "--credential"].contains(&word) {
                rest.next();
            } else if subcommands.iter().any(|it| it == word) {
                command.push(word.to_owned());
            } else if subcommands.is_empty() || !word.starts_with(char::is_lowercase) {
                break;
            } else {
                return Some(word);
            }
        }
        // Capitals or dots stand for any command.
        if command.is_empty() {
            return None;
        }
        let help = self.of(&command);
        let known = BTreeSet::from_iter(help.split([' ', '\n', ',']));
        words.iter().copied().find(|it| it.starts_with("--") && !known.contains(it))
    }

    /// Code that begins with `twinsite` is a command, and so is one like `group promote` without it.
    fn mistake_in(&mut self, code: &str) -> Option<String> {
        // A remark follows a command after several spaces.
        let code = code.split("   ").next().unwrap();
        let words = code.split_whitespace().take_while(|it| !["#", "|"].contains(it));
        let words = Vec::from_iter(words);
        let words = match words[..] {
            ["twinsite", ref rest @ ..] => rest,
            [first, second, ..] if self.subcommands(&[]).iter().any(|it| it == first) => {
                if first == "command" && second == "twinsite" { &words[2..] } else { &words }
            }
            _ => return None,
        };
        self.unknown(words).map(|word| format!("`{word}` in `{code}`"))
    }
}

#[test]
fn every_command_and_flag_in_the_documents_exists() {
    let mut helps = Helps::default();
    for wrong in ["twinsite grup list", "group promote G --sight b", "twinsite --lab D volume grew"]
    {
        assert!(helps.mistake_in(wrong).is_some(), "{wrong}");
    }
    let mut mistakes = Vec::new();
    for (path, page) in pages_in(&["README.md", "docs"]) {
        let name = path.strip_prefix(ROOT).unwrap().display();
        let (_, code) = prose_and_code(&page);
        let found = code.iter().filter_map(|it| helps.mistake_in(it));
        mistakes.extend(found.map(|it| format!("{name}: {it}")));
    }
    assert!(mistakes.is_empty(), "{mistakes:#?}");
}
