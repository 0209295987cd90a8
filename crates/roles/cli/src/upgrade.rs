//! `twinsite upgrade`.

use anyhow::ensure;
use twinsite_api::admin::{Client, Finalize, ProcessBuild, UpgradeStatus};
use twinsite_protocol::types::version::Version;

use crate::confirm::Confirmation;
use crate::output::{Format, count, some_of, table};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show the version in force, and what each process runs.
    Status,
    /// Switch on the new formats and rules. From then on no older build can run.
    ///
    /// It is refused while any process runs an older build, or is not heard.
    #[command(visible_alias = "finalise")]
    Finalize {
        /// Do not wait for this unheard process. It can return only on the new build.
        #[arg(long, value_name = "NAME")]
        without: Vec<String>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    let Command::Finalize { without, confirmation } = command else {
        return format.print(&client.upgrade()?, |status| {
            let rows = status.processes.iter().map(row);
            let table = table(["PROCESS", "HEARD", "RELEASE", "NEWEST", "IN FORCE"], rows);
            format!("Version {}.\n\n{table}", summary(status))
        });
    };
    let loss = || Ok("Afterwards no process can go back to an older build.".to_owned());
    confirmation.ask(&"finalize".parse()?, loss)?;
    let status = client.finalize(&Finalize { without })?;
    let (version, behind) = (status.in_force, stragglers(&status));
    ensure!(
        behind.is_empty(),
        "version {version} is in force for good, but has yet to reach {behind}; it does so by \
         itself, see `twinsite status`"
    );
    format.print(&status, |status| format!("Version {}.", summary(status)))
}

fn row(ProcessBuild { name, reachable, build }: &ProcessBuild) -> [String; 5] {
    let number = |version: Option<Version>| version.map_or("-".to_owned(), |it| it.to_string());
    [
        name.clone(),
        if *reachable { "yes" } else { "no" }.to_owned(),
        build.as_ref().map_or("-".to_owned(), |it| it.release.clone()),
        number(build.as_ref().map(|it| it.versions.newest)),
        number(build.as_ref().and_then(|it| it.marked)),
    ]
}

/// The folders and logs that have yet to follow the version in force.
fn stragglers(status: &UpgradeStatus) -> String {
    let groups = (status.groups_behind > 0).then(|| count(status.groups_behind as u64, "group"));
    some_of(status.unmarked().chain(groups.as_deref()))
}

/// It follows the word "version".
pub(crate) fn summary(status: &UpgradeStatus) -> String {
    let UpgradeStatus { in_force, newest, obstacle, .. } = status;
    let releases = some_of(status.builds().map(|(_, build)| &*build.release));
    let refused =
        some_of(status.builds().filter(|it| it.1.versions.newest < *in_force).map(|it| it.0));
    let news = match obstacle {
        _ if !refused.is_empty() => format!("; too old for it, and refused: {refused}"),
        _ if newest <= in_force => String::new(),
        Some(obstacle) => format!("; upgrading to {newest}, but {obstacle}"),
        None => format!("; `twinsite upgrade finalize` switches to {newest}"),
    };
    format!("{in_force} is in force, on twinsite {releases}{news}")
}
