//! Promoting on the word of `status`.

use anyhow::{Context, Result};
use serde_json::Value;

use super::Stage;
use crate::history::{AcceptedLoss, Site};

impl Stage {
    /// Accepts the loss of only what was acknowledged after `at_risk.since`, and of nothing if
    /// `status` shows no risk. Nobody may be writing.
    pub(crate) fn promote_what_is_unavailable(&self, heir: Site) -> Result<()> {
        let status: Value = serde_json::from_str(&self.lab.admin(&["status", "--json"])?)?;
        let listed = status["groups"].as_array().context("status lists no groups")?;
        let began = self.recorder.history().run.expect("it is being recorded").began;
        for &group in &self.groups {
            let name = self.recorder.group(group).name.as_str();
            let status = listed.iter().find(|it| it["name"] == name).context("not listed")?;
            if status["state"] != "unavailable" {
                continue;
            }
            if let Some(since) = status["at_risk"]["since"].as_str() {
                let during = humantime::parse_rfc3339(since)?.duration_since(began)?..self.now();
                self.recorder.history().accepted_losses.push(AcceptedLoss { group, during });
            }
            self.note(&format!("promoting {name} at {heir}, with {} at risk", status["at_risk"]));
            self.lab.admin(&[
                "group",
                "promote",
                name,
                "--site",
                heir.name(),
                "--accept-data-loss",
            ])?;
        }
        Ok(())
    }
}
