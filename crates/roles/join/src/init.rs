//! `twinsite init` and `twinsite token`, which run on the manager's machine.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use twinsite_identity::joining::Token;
use twinsite_identity::{Authority, Identity, Role, Terms, names};
use twinsite_protocol::types::ids::WitnessId;
use twinsite_settings::{Joining, ManagerSettings, WitnessSettings};

use crate::machine::{Machine, address, listener, make_folder_for, settings_text, write_secret};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The host name or IP address at which both data sites reach this machine.
    #[arg(long, value_name = "HOST")]
    address: String,
    /// The manager's port. The witness takes the next.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65535))]
    port: u16,
    #[command(flatten)]
    token: NewToken,
}

#[derive(Debug, clap::Args)]
pub struct TokenArgs {
    /// Withdraw every token that has been printed so far, and print none.
    #[arg(long, conflicts_with = "valid_for")]
    withdraw: bool,
    #[command(flatten)]
    token: NewToken,
}

#[derive(Debug, clap::Args)]
struct NewToken {
    /// For how long machines can join with the token.
    #[arg(long, value_name = "DURATION", default_value = "1day", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    machine: Machine,
}

/// The manager's settings are written last, so a run that was interrupted can be repeated.
pub fn run(Args { address: host, port, token: token_args }: &Args) -> anyhow::Result<()> {
    let machine = &token_args.machine;
    let is_by_hand =
        machine.settings("witness").exists() && !machine.credential("witness").exists();
    ensure!(
        !machine.settings("manager").exists() && !is_by_hand,
        "this machine has a manager or a witness already; `twinsite token` prints another token"
    );
    let pki = machine.dir("pki");
    let [authority_file, credential, admin] =
        [Authority::FILE, "manager.pem", "admin.pem"].map(|it| pki.join(it));
    let manager = address(host, *port);
    let witnesses = [json!({"id": 0, "address": address(host, port + 1)})];
    let managers_settings = settings_text::<ManagerSettings>(json!({
        "dir": machine.dir("manager"),
        "credential": credential,
        "listen": listener(host, *port),
        "nodes": [],
        "joining": {"authority": authority_file, "manager": manager, "witnesses": witnesses},
    }));
    let managers_settings =
        managers_settings.context("--address takes a host name or an IP address")?;
    let witnesses_settings = settings_text::<WitnessSettings>(json!({
        "id": 0,
        "dir": machine.dir("witness"),
        "credential": machine.credential("witness"),
        "listen": listener(host, port + 1),
        "manager": manager,
        "renew": true,
    }))?;

    make_folder_for(&authority_file, 0o700)?;
    let authority = Authority::open_or_create(&authority_file)?;
    for (file, name, role) in [
        (&credential, "manager", Role::Manager),
        (&admin, "admin", Role::Admin),
        (&machine.credential("witness"), "witness", Role::Witness(WitnessId(0))),
    ] {
        make_folder_for(file, 0o700)?;
        let terms =
            Terms { addresses: vec![host.trim_matches(['[', ']']).into()], ..Terms::default() };
        authority.issue_to(file, &Identity::new(name, role)?, &terms)?;
    }
    // The witness's credential lies elsewhere, so nothing else shows here that its name is taken.
    if !names::record(&pki, "witness").exists() {
        names::take(&pki, &Identity::new("witness", Role::Witness(WitnessId(0)))?, None)?;
    }
    machine.write_settings("witness", &witnesses_settings)?;
    machine.write_settings("manager", &managers_settings)?;
    println!("Founded a deployment. Keep a safe copy of {}.", authority_file.display());
    machine.start(&["manager", "witness"].map(String::from))?;
    println!(
        "\nTo administer it:\n    export TWINSITE_API=https://{manager} TWINSITE_CREDENTIAL={}\n\n\
         On each further machine, with its site and what it runs:\n    \
         twinsite join --site a --address HOST --nodes 1 --gateway {}",
        admin.display(),
        new_token(token_args)?
    );
    Ok(())
}

pub fn token(TokenArgs { withdraw, token }: &TokenArgs) -> anyhow::Result<()> {
    if !withdraw {
        return new_token(token).map(|token| println!("{token}"));
    }
    let file = Token::name_file(&joining(&token.machine)?.authority);
    write_secret(&file, &format!("token-{:016x}\n", rand::random::<u64>()))?;
    println!(
        "Withdrew every token. If there are further managers, copy {} to each.",
        file.display()
    );
    Ok(())
}

fn joining(machine: &Machine) -> anyhow::Result<Joining> {
    let settings = twinsite_settings::load::<ManagerSettings>(&machine.settings("manager"));
    let joining = settings.context("run this where `twinsite init` was run")?.joining;
    joining.context("the manager's settings have no `joining`")
}

fn new_token(NewToken { valid_for, machine }: &NewToken) -> anyhow::Result<String> {
    let Joining { authority, manager, .. } = joining(machine)?;
    let manager = manager.split(',').next().unwrap_or_default().trim();
    Ok(Authority::load(&authority)?.token(
        &Token::current_name(&authority)?,
        manager,
        *valid_for,
    )?)
}
