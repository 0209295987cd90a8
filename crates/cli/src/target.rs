//! Which deployment a command is for.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use twinsite_api::admin::Client;

/// The `--lab` and `--api` options.
#[derive(Debug)]
pub struct Target {
    pub lab: Option<PathBuf>,
    pub api: Option<String>,
}

impl Target {
    pub(crate) fn client(&self) -> anyhow::Result<Client> {
        match (&self.lab, &self.api) {
            (Some(dir), _) => Ok(Client::new(&lab_api(dir)?)),
            (None, Some(url)) => Ok(Client::new(url)),
            (None, None) => bail!("say which deployment, with --lab DIR or --api URL"),
        }
    }
}

fn lab_api(dir: &Path) -> anyhow::Result<String> {
    #[derive(serde::Deserialize)]
    struct Lab {
        api: String,
    }

    let path = dir.join("lab.json");
    let text = std::fs::read(&path).with_context(|| {
        let dir = dir.display();
        format!("no lab in {dir} (`twinsite lab up --dir {dir}` starts one): cannot read lab.json")
    })?;
    let lab: Lab = serde_json::from_slice(&text)
        .with_context(|| format!("{} is not valid", path.display()))?;
    Ok(lab.api)
}
