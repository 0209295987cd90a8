//! The global flags that select a deployment, and the client for it.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use twinsite_api::admin::Client;
use twinsite_identity::secret;
use twinsite_protocol::types::ids::Site;

#[derive(Debug, clap::Args)]
pub struct Target {
    /// Administer the lab in this folder.
    #[arg(
        long,
        global = true,
        help_heading = "Global options",
        value_name = "DIR",
        conflicts_with = "api"
    )]
    pub lab: Option<PathBuf>,
    /// Administer the deployment whose manager is at this address. Put commas between several.
    /// The default is TWINSITE_API.
    #[arg(long, global = true, help_heading = "Global options", value_name = "URL")]
    api: Option<String>,
    /// The credential to show, or for a plain URL on loopback the file with its token. With --api the
    /// default is TWINSITE_CREDENTIAL, and with --lab it is the lab's own.
    #[arg(long, global = true, help_heading = "Global options", value_name = "FILE")]
    credential: Option<PathBuf>,
}

impl Target {
    /// Whether the command line names a deployment.
    pub fn is_named(&self) -> bool {
        self.lab.is_some() || self.api.is_some()
    }

    /// The address of a lab's gateway that runs, at one of these sites if there is any.
    pub(crate) fn lab_gateway(&self, sites: &[Site]) -> anyhow::Result<String> {
        let dir =
            self.lab.as_ref().context("say which gateway carries the data, with --gateway")?;
        let running = Lab::read(dir)?.processes.into_iter().filter(|it| it.pid.is_some());
        let is_elsewhere =
            |site: Option<String>| sites.iter().all(|it| site != Some(it.to_string()));
        let gateways = running.filter_map(|it| Some((is_elsewhere(it.site), it.nbd?)));
        Ok(gateways.min().context("no gateway of the lab runs")?.1)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        // The variable is read here, because the argument parser would treat it as a conflict with
        // --lab.
        let api = self.api.clone().or_else(|| std::env::var("TWINSITE_API").ok());
        match (&self.lab, &api) {
            (Some(dir), _) => lab_client(dir, self.credential.as_deref()),
            (None, Some(url)) => {
                let missing =
                    "the API needs a credential: give --credential FILE or set TWINSITE_CREDENTIAL";
                let default = || std::env::var_os("TWINSITE_CREDENTIAL").map(PathBuf::from);
                Ok(Client::open(url, &self.credential.clone().or_else(default).context(missing)?)?)
            }
            (None, None) => {
                bail!("say which deployment, with --lab DIR or --api URL, or set TWINSITE_API")
            }
        }
    }
}

#[derive(serde::Deserialize)]
struct Lab {
    apis: Vec<String>,
    token_file: PathBuf,
    tls_api: String,
    /// A lab that an earlier release has started has none.
    tls_apis: Option<Vec<String>>,
    processes: Vec<LabProcess>,
}

#[derive(serde::Deserialize)]
struct LabProcess {
    site: Option<String>,
    pid: Option<u32>,
    nbd: Option<String>,
}

impl Lab {
    fn read(dir: &Path) -> anyhow::Result<Lab> {
        let path = dir.join("lab.json");
        let text = std::fs::read(&path).with_context(|| {
            let dir = dir.display();
            format!(
                "no lab in {dir} (`twinsite lab up --dir {dir}` starts one): cannot read lab.json"
            )
        })?;
        serde_json::from_slice(&text).with_context(|| format!("{} is not valid", path.display()))
    }
}

fn lab_client(dir: &Path, credential: Option<&Path>) -> anyhow::Result<Client> {
    let lab = Lab::read(dir)?;
    let file = credential.unwrap_or(&lab.token_file);
    let urls = match secret::read(file)?.contains("-----BEGIN") {
        true => lab.tls_apis.unwrap_or(vec![lab.tls_api]),
        false => lab.apis,
    };
    Ok(Client::open(&urls.join(","), file)?)
}
