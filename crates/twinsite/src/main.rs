//! The one binary: every role, the lab, the benchmark and the administration commands.

mod logging;
mod memory;
mod reference;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use twinsite_cli::Target;

use self::logging::Log;

/// A block store that runs in two data centers at once.
#[derive(Parser)]
#[command(name = "twinsite", version)]
struct Cli {
    #[command(flatten)]
    target: Target,
    /// How logs are written to stderr.
    #[arg(long, global = true, value_name = "FORMAT", env = "TWINSITE_LOG_FORMAT")]
    #[arg(value_enum, default_value_t, help_heading = "Global options")]
    log_format: logging::Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Found a deployment on this machine, in the third site, and print a token for the others.
    Init(twinsite_join::init::Args),
    /// Join this machine to a deployment, or renew its certificates.
    Join(twinsite_join::join::Args),
    /// Print a new token, on the machine that founded the deployment.
    Token(twinsite_join::init::TokenArgs),
    /// Run a storage node, or manage the nodes.
    Node(NodeArgs),
    /// Run a gateway, which serves volumes over NBD.
    Gateway(twinsite_daemon::Args),
    #[command(name = twinsite_daemon::gateway::caretaker::COMMAND, hide = true)]
    Caretaker,
    /// Run a witness, which decides who goes on after a failure, or end its wait.
    Witness(WitnessArgs),
    /// Measure latency under a verified load, beside the floor: a bare remote durable write.
    Bench(Box<twinsite_bench::BenchArgs>),
    /// Run the manager, which keeps the catalog and serves the API.
    Manager(twinsite_manager::Args),
    #[command(flatten)]
    Admin(twinsite_cli::Command),
    /// Take a volume from whoever holds it, and print an export name that may write it.
    ///
    /// It asks a gateway, and needs no manager.
    Claim(twinsite_claim::Args),
    /// Claim a guest's disks for libvirt, which runs this as a hook.
    LibvirtHook(twinsite_claim::libvirt::Args),
    /// Resume, start and resize libvirt's guests on this machine when their volumes allow it.
    LibvirtKeeper(twinsite_claim::libvirt::keeper::Args),
    /// Show the web console, by way of an address on this machine.
    Console(twinsite_manager::relay::Args),
    /// Issue credentials for processes, operators and hosts, and make the cluster's authority.
    Certificates(twinsite_identity::command::Args),
    /// Make, rotate and check the keys of encryption at rest.
    #[command(subcommand)]
    Key(twinsite_daemon::node::KeyCommand),
    /// Run the lab's emulated link between the sites.
    Link(twinsite_link::Args),
    /// Run a whole deployment on this machine, and try faults on it.
    Lab(twinsite_lab::Args),
    /// Print the script that completes this command line in a shell.
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for every command into a folder.
    Man { dir: PathBuf },
}

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, arg_required_else_help = true)]
struct NodeArgs {
    #[command(flatten)]
    run: Option<twinsite_daemon::Args>,
    #[command(subcommand)]
    manage: Option<twinsite_cli::node::Command>,
}

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, arg_required_else_help = true)]
struct WitnessArgs {
    #[command(flatten)]
    run: Option<twinsite_daemon::Args>,
    #[command(subcommand)]
    manage: Option<twinsite_daemon::witness::Command>,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    // The log has a thread, so the allocator comes first.
    let log = match cli.command {
        Command::Node(NodeArgs { manage: None, .. }) => {
            memory::tune_for_node();
            Log::queued(cli.log_format)
        }
        Command::Gateway(_) => {
            memory::tune_for_gateway();
            Log::queued(cli.log_format)
        }
        Command::Witness(WitnessArgs { manage: None, .. }) | Command::Manager(_) => {
            Log::queued(cli.log_format)
        }
        _ => Log::direct(cli.log_format),
    };
    match run(cli) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log.last_words(&error);
            ExitCode::FAILURE
        }
    }
}

fn run(cli: Cli) -> anyhow::Result<()> {
    allow_many_files();
    match cli.command {
        Command::Node(NodeArgs { run, manage }) => match (run, manage) {
            (Some(args), None) => {
                memory::tend_node()?;
                twinsite_daemon::node::run(&args)
            }
            (None, Some(command)) => twinsite_cli::node::run(&cli.target, command),
            _ => anyhow::bail!("give either --config FILE, to run a node, or a command"),
        },
        Command::Gateway(args) => {
            memory::tend_gateway()?;
            twinsite_daemon::gateway::run(&args)
        }
        Command::Caretaker => Ok(twinsite_daemon::gateway::caretaker::take_care()?),
        Command::Witness(WitnessArgs { run, manage }) => match (run, manage) {
            (Some(args), None) => {
                memory::tune_for_bursts();
                twinsite_daemon::witness::run(&args)
            }
            (None, Some(command)) => command.run(),
            _ => anyhow::bail!("give either --config FILE, to run a witness, or a command"),
        },
        Command::Bench(args) => twinsite_bench::run(&args, cli.target.lab.as_deref()),
        Command::Manager(args) => {
            memory::tune_for_bursts();
            twinsite_manager::run(&args)
        }
        Command::Admin(command) => twinsite_cli::run(&cli.target, command),
        Command::Claim(args) => twinsite_claim::run(&args, cli.target.is_named()),
        Command::LibvirtHook(args) => twinsite_claim::libvirt::run(&args),
        Command::LibvirtKeeper(args) => twinsite_claim::libvirt::keeper::run(&args),
        Command::Console(args) => twinsite_manager::relay::run(cli.target.client()?, &args),
        Command::Init(args) => twinsite_join::init::run(&args),
        Command::Join(args) => twinsite_join::join::run(&args),
        Command::Token(args) => twinsite_join::init::token(&args),
        Command::Certificates(args) => twinsite_identity::command::run(&args),
        Command::Key(command) => command.run(),
        Command::Link(args) => twinsite_link::run(args),
        Command::Lab(args) => twinsite_lab::run(args),
        Command::Completions { shell } => reference::completions(Cli::command(), shell),
        Command::Man { dir } => reference::manual(Cli::command(), &dir),
    }
}

/// The usual soft limit is 1,024. A manager has a socket for each node, a witness has two, and a
/// gateway or a benchmark has one for each volume.
fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // Each time the kernel doubles a process's table of files, the thread that opens a socket sleeps for
    // tens of milliseconds. So the table is grown now, and not by a thread that carries writes.
    let last = maximum.unwrap_or(u64::MAX).min(1 << 15).saturating_sub(1);
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as i32));
}
