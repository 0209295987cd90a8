//! Where a machine keeps its files, and how its processes are started.

use std::fs::{self, DirBuilder, Permissions};
use std::net::{IpAddr, Ipv6Addr, ToSocketAddrs};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use twinsite_identity::secret;
use twinsite_settings::Check;

/// A process is named here as its files are: `manager`, `witness`, `gateway` or `node-N`.
#[derive(Debug, clap::Args)]
pub(crate) struct Machine {
    /// Take this folder for the machine's root, and start no service.
    #[arg(long, value_name = "DIR", default_value = "/", value_parser = |it: &str| std::path::absolute(it))]
    root: PathBuf,
}

impl Machine {
    pub(crate) fn settings(&self, process: &str) -> PathBuf {
        self.root.join(format!("etc/twinsite/{process}.toml"))
    }

    pub(crate) fn dir(&self, process: &str) -> PathBuf {
        self.root.join("var/lib/twinsite").join(process)
    }

    /// A file that the process may replace, and that outlasts its disk.
    pub(crate) fn own_file(&self, process: &str, name: &str) -> PathBuf {
        self.dir(&format!("{process}.identity")).join(name)
    }

    pub(crate) fn credential(&self, process: &str) -> PathBuf {
        self.own_file(process, "credential.pem")
    }

    pub(crate) fn socket(&self) -> PathBuf {
        self.root.join("run/twinsite/nbd")
    }

    /// The processes that `init` or `join` has set up here, but for the manager.
    pub(crate) fn joined(&self) -> Vec<String> {
        let files = self.root.join("etc/twinsite").read_dir().into_iter().flatten().flatten();
        let names =
            files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".toml")?.to_owned()));
        let mut joined = Vec::from_iter(names.filter(|it| self.credential(it).exists()));
        joined.sort();
        joined
    }

    /// Fails if this user could not write the process's files. It makes no folder.
    pub(crate) fn check_writable(&self, process: &str) -> anyhow::Result<()> {
        for file in [self.settings(process), self.credential(process)] {
            let folder = file.ancestors().skip(1).find(|it| it.exists()).unwrap_or(&file);
            tempfile::tempfile_in(folder)
                .with_context(|| format!("cannot write in {}", folder.display()))?;
        }
        Ok(())
    }

    /// It holds no secret, and the process's user must read it.
    pub(crate) fn write_settings(&self, process: &str, text: &str) -> anyhow::Result<()> {
        let path = self.settings(process);
        make_folder_for(&path, 0o755)?;
        secret::write(&path, text)?;
        Ok(fs::set_permissions(path, Permissions::from_mode(0o644))?)
    }

    pub(crate) fn start(&self, processes: &[String]) -> anyhow::Result<()> {
        if self.root != Path::new("/") || !Path::new("/run/systemd/system").exists() {
            println!("Run these under a supervisor:");
            for process in processes {
                let role = process.split('-').next().unwrap_or(process);
                println!("    twinsite {role} --config {}", self.settings(process).display());
            }
            return Ok(());
        }
        let units =
            Vec::from_iter(processes.iter().map(|it| format!("twinsite-{}", it.replace('-', "@"))));
        let status =
            Command::new("systemctl").args(["enable", "--now", "--quiet"]).args(&units).status();
        let units = units.join(" ");
        ensure!(
            status.context("cannot run systemctl")?.success(),
            "the files are in place, but `systemctl enable --now {units}` failed"
        );
        println!("Started {units}.");
        Ok(())
    }
}

/// The text of a settings file, if its process would accept that.
pub(crate) fn settings_text<T: Check + DeserializeOwned>(
    mut fields: Value,
) -> anyhow::Result<String> {
    drop_nulls(&mut fields);
    let text = toml::to_string(&fields)?;
    toml::from_str::<T>(&text)?.check()?;
    Ok(text)
}

fn drop_nulls(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|_, it| !it.is_null());
            fields.values_mut().for_each(drop_nulls);
        }
        Value::Array(items) => items.iter_mut().for_each(drop_nulls),
        _ => {}
    }
}

/// The file goes to the owner of its folder. That is the process's user, once systemd has started it.
pub(crate) fn write_secret(path: &Path, text: &str) -> anyhow::Result<()> {
    make_folder_for(path, 0o700)?;
    secret::write(path, text)?;
    let owner = path.parent().unwrap_or(path).metadata()?.uid();
    lchown(path, Some(owner), None).with_context(|| format!("cannot give away {}", path.display()))
}

/// Makes the folder of `file` with this mode, and those above it open to all, whatever the umask is.
pub(crate) fn make_folder_for(file: &Path, mode: u32) -> anyhow::Result<()> {
    let Some(folder) = file.parent().filter(|it| !it.is_dir()) else { return Ok(()) };
    make_folder_for(folder, 0o755)?;
    let made = DirBuilder::new().mode(mode).create(folder);
    made.and_then(|()| fs::set_permissions(folder, Permissions::from_mode(mode)))
        .with_context(|| format!("cannot make {}", folder.display()))
}

pub(crate) fn address(host: &str, port: u16) -> String {
    if host.parse::<Ipv6Addr>().is_ok() {
        format!("[{host}]:{port}")
    } else {
        format!("{host}:{port}")
    }
}

/// Where to listen in order to be reached at `host`. That may be translated on the way, unless it is
/// on loopback.
pub(crate) fn listener(host: &str, port: u16) -> String {
    if host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback()) {
        return address(host, port);
    }
    let found = (host, port).to_socket_addrs().into_iter().flatten().map(|it| it.ip());
    // The file is missing if the kernel has no IPv6.
    let is_ipv6_only = fs::read_to_string("/proc/sys/net/ipv6/bindv6only");
    address(wildcard(found, is_ipv6_only.is_ok_and(|it| it.trim() == "0")), port)
}

/// The wildcard that covers a host's `addresses`. That of IPv6 `covers_ipv4` too on most machines.
fn wildcard(addresses: impl IntoIterator<Item = IpAddr>, covers_ipv4: bool) -> &'static str {
    // A machine often finds its own name on loopback, where its peers do not.
    let (ipv6, ipv4): (Vec<_>, Vec<_>) =
        addresses.into_iter().filter(|it| !it.is_loopback()).partition(IpAddr::is_ipv6);
    if !ipv6.is_empty() && (ipv4.is_empty() || covers_ipv4) { "::" } else { "0.0.0.0" }
}

#[test]
fn a_host_is_listened_for_on_a_wildcard_that_covers_its_addresses() {
    for (addresses, covers_ipv4, expected) in [
        ("2001:db8::1", false, "::"),
        ("127.0.1.1 2001:db8::1", false, "::"),
        ("192.0.2.1 2001:db8::1", true, "::"),
        ("192.0.2.1 2001:db8::1", false, "0.0.0.0"),
        ("192.0.2.1 ::1", true, "0.0.0.0"),
        ("", true, "0.0.0.0"),
    ] {
        let parsed = addresses.split_whitespace().map(|it| it.parse().unwrap());
        assert_eq!(wildcard(parsed, covers_ipv4), expected, "{addresses}");
    }
    assert_eq!([listener("::1", 1), listener("2001:db8::1", 1)], ["[::1]:1", "[::]:1"]);
}
