//! `twinsite support-bundle`. It takes only what a viewer may see, settings and logs, and never opens a
//! credential, a key or a process's folder. Whatever it cannot get is named in the bundle, since a bundle
//! is most needed when something is down.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::json;
use twinsite_api::admin::Client;

use crate::output::{Format, count};
use crate::status::Report;
use crate::{Target, doctor};

/// The routes under `/v1` whose answers are taken.
const REPORTS: [&str; 15] = [
    "audit",
    "capacity",
    "certificates",
    "deleted-volumes",
    "events",
    "host-sets",
    "load-balancing",
    "nodes",
    "resync",
    "schedules",
    "snapshots",
    "top-volumes",
    "upgrade",
    "vitals",
    "volumes",
];

/// The most that is taken of the end of a lab's log, in bytes, and of systemd's journal, in lines.
const LOG_BYTES_MAX: u64 = 16 << 20;
const LOG_LINES_MAX: &str = "200000";

/// No process logs a secret, but a key's command or a wrapper might. A line with one of these is left out.
const MARKS_OF_SECRETS: [&str; 5] =
    ["PRIVATE KEY", "DHHC-1:", "twinsite-join,", "token=", "Bearer "];

/// So is a line with so many letters and digits in a row, as a master key or a line of a PEM file has.
const SECRET_LEN_MIN: usize = 64;

const LEFT_OUT: &str = "(left out)";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The file to make, such as bundle.tar.gz.
    file: PathBuf,
    /// How far back systemd's journal is read.
    #[arg(long, value_name = "DURATION", default_value = "1d", value_parser = humantime::parse_duration)]
    since: Duration,
    /// The folder of this machine's settings. [default: /etc/twinsite, or the lab's]
    #[arg(long, value_name = "DIR")]
    settings: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Default)]
struct Bundle {
    files: Vec<(String, Vec<u8>)>,
    /// What could not be had, and why.
    missing: Vec<String>,
}

impl Bundle {
    fn add(&mut self, name: &str, contents: anyhow::Result<impl Into<Vec<u8>>>) {
        match contents {
            Ok(contents) => self.files.push((name.into(), contents.into())),
            Err(error) => self.missing.push(format!("{name}: {error:#}")),
        }
    }

    /// Adds each file of a folder that has this extension, as `read` gives it.
    fn add_folder(
        &mut self,
        name: &str,
        (folder, extension): (&Path, &str),
        read: fn(&Path) -> anyhow::Result<String>,
    ) {
        let entries = match fs::read_dir(folder) {
            Ok(entries) => entries.flatten(),
            Err(error) => {
                return self.missing.push(format!("{name}: {}: {error}", folder.display()));
            }
        };
        for entry in entries.filter(|it| it.path().extension() == Some(extension.as_ref())) {
            self.add(&format!("{name}/{}", entry.file_name().display()), read(&entry.path()));
        }
    }

    fn add_reports(&mut self, client: &Client) -> anyhow::Result<()> {
        // A manager that does not answer this is not waited for again.
        let status = Report::fetch(client, None)?;
        self.add("status.json", serde_json::to_vec(&status).map_err(Into::into));
        self.add("doctor.json", doctor::report(client).map(|it| it.to_string()));
        for name in REPORTS {
            let answer = client.get_raw(&format!("/v1/{name}"));
            self.add(&format!("{name}.json"), answer.map_err(Into::into));
        }
        Ok(())
    }

    fn write(&self, file: &File) -> std::io::Result<()> {
        let mut archive = tar::Builder::new(GzEncoder::new(file, Compression::default()));
        for (name, contents) in &self.files {
            let mut header = tar::Header::new_gnu();
            header.set_size(contents.len() as u64);
            header.set_mode(0o600);
            header.set_mtime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
            archive.append_data(&mut header, format!("twinsite-support/{name}"), &contents[..])?;
        }
        archive.into_inner()?.finish()?.sync_all()
    }
}

pub(crate) fn run(
    target: &Target,
    Args { file, since, settings, format }: Args,
) -> anyhow::Result<()> {
    ensure!(!file.exists(), "{} exists already", file.display());
    let cannot_write = || format!("cannot write {}", file.display());
    let folder = std::path::absolute(&file)?.with_file_name(".");
    let draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;

    let mut bundle = Bundle::default();
    if let Err(error) = target.client().and_then(|client| bundle.add_reports(&client)) {
        bundle.missing.push(format!("the manager's reports: {error:#}"));
    }
    let usual = target.lab.as_ref().map_or("/etc/twinsite".into(), |it| it.join("config"));
    bundle.add_folder("settings", (&settings.unwrap_or(usual), "toml"), read_settings);
    match &target.lab {
        Some(lab) => bundle.add_folder("logs", (&lab.join("logs"), "log"), read_log),
        None => bundle.add("logs/journal.log", read_journal(since)),
    }
    let about = json!({
        "release": env!("CARGO_PKG_VERSION"),
        "made": humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
        "kernel": fs::read_to_string("/proc/version").ok(),
        "missing": bundle.missing,
    });
    bundle.add("about.json", Ok(format!("{about:#}")));

    bundle.write(draft.as_file()).with_context(cannot_write)?;
    draft.persist_noclobber(&file).with_context(cannot_write)?;
    let files = bundle.files.len() as u64;
    format.print(&json!({"file": file, "files": files, "missing": bundle.missing}), |_| {
        let missing = String::from_iter(bundle.missing.iter().map(|it| format!("\nIt lacks {it}")));
        format!("Wrote {}, with {}.{missing}", file.display(), count(files, "file"))
    })
}

/// Comments and commands may hold passwords, so they are left out.
fn read_settings(path: &Path) -> anyhow::Result<String> {
    // The parser's error would quote the file.
    let mut fields: toml::Table =
        twinsite_settings::parse(path).ok().context("it cannot be read, or is not valid TOML")?;
    let commands = fields.iter_mut().filter(|(name, _)| name.ends_with("_command"));
    commands.for_each(|(_, value)| *value = LEFT_OUT.into());
    Ok(without_secrets(toml::to_string(&fields)?.as_bytes()))
}

fn read_log(path: &Path) -> anyhow::Result<String> {
    let (mut file, mut text) = (File::open(path)?, Vec::new());
    let start = file.metadata()?.len().saturating_sub(LOG_BYTES_MAX);
    file.seek(SeekFrom::Start(start))?;
    file.take(LOG_BYTES_MAX).read_to_end(&mut text)?;
    // Half a line may have lost the mark of its secret.
    let torn = text.iter().position(|it| *it == b'\n').filter(|_| start > 0);
    Ok(without_secrets(&text[torn.map_or(0, |it| it + 1)..]))
}

fn read_journal(since: Duration) -> anyhow::Result<String> {
    let output = Command::new("journalctl")
        .args(["--no-pager", "--quiet", "--utc", "--output=short-iso-precise", "--unit=twinsite-*"])
        .args(["--lines", LOG_LINES_MAX, &format!("--since=-{}s", since.as_secs())])
        .output()
        .context("cannot run journalctl")?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.stdout.is_empty(), "journalctl has no line for this user. {}", said.trim());
    Ok(without_secrets(&output.stdout))
}

fn without_secrets(text: &[u8]) -> String {
    let is_secret = |line: &str| {
        let mut words = line.split(|it: char| !it.is_ascii_alphanumeric() && !"+/".contains(it));
        MARKS_OF_SECRETS.iter().any(|it| line.contains(it))
            || words.any(|it| it.len() >= SECRET_LEN_MIN)
    };
    let text = String::from_utf8_lossy(text);
    text.lines().flat_map(|line| [if is_secret(line) { LEFT_OUT } else { line }, "\n"]).collect()
}
