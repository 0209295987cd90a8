//! Runs the commands that `status` advises, and holds their results to what it said.

use serde_json::Value;

use super::Case;
use crate::harness::{Expect, eventually};

const LOSES_NOTHING: &str = "That loses nothing";

impl Case {
    /// Each command that `status` advises now, with the advice that it is part of.
    fn advised(&self) -> Vec<(String, String)> {
        let status = self.status();
        let mut commands = Vec::new();
        for text in status["summary"]["advice"].as_array().into_iter().flatten() {
            let text = text.as_str().unwrap();
            let quoted = text.split('`').filter_map(|it| it.strip_prefix("twinsite "));
            commands.extend(quoted.map(|command| (command.to_owned(), text.to_owned())));
        }
        commands
    }

    /// Runs the advised commands that give up nothing. Each must work, and one that is a remedy
    /// must end its advice.
    pub(super) fn follow_harmless_advice(&self) {
        for (command, _) in self.advised() {
            let is_advised = || self.advised().iter().any(|it| it.0 == command);
            let starts = |words: &[&str]| words.iter().any(|it| command.starts_with(it));
            if starts(&["group show", "group diverged"]) {
                self.note(&command);
                self.lab.admin(&command).succeeds();
            } else if starts(&["resync resume", "group resume"]) {
                self.note(&command);
                let output = self.lab.admin(&command).output().unwrap();
                // A fault may keep the order from its group. The case cannot end until a remedy
                // that it needs has worked.
                if output.status.success() {
                    eventually(&format!("`{command}` is no longer advised"), || !is_advised());
                }
            } else {
                let known = ["group promote", "wait witness", "wait in-sync", "doctor", "status"];
                assert!(starts(&known), "this test has yet to learn `{command}`");
            }
        }
    }

    /// With one site destroyed and every other fault lifted, the advice must bring each group back
    /// at the other site, and lose no more than was said.
    pub(super) fn recover_at(&self, site: &str) {
        for hosts in &self.hosts {
            let (group, mut promoted) = (hosts.volume, None);
            eventually(&format!("the advice has brought back {group} at site {site}"), || {
                self.follow_harmless_advice();
                promoted = promoted.max(self.promote_if_advised(group, site));
                hosts.is_served_at(&self.lab, site)
            });
            let missing = hosts.missing_at(&self.lab, site, hosts.acknowledged());
            self.note(&format!("{group} lacks {} writes after {promoted:?}", missing.len()));
            match promoted {
                None | Some(Loss::Nothing) => assert_eq!(missing, [0; 0], "of {group}"),
                Some(Loss::SinceTheSplit) => {
                    let safe = hosts.acknowledged_by(self.safe_until);
                    assert!(missing.iter().all(|block| !safe.contains(block)), "{group}");
                }
            }
        }
    }

    fn advised_promotion(&self, group: &str) -> Option<(String, String)> {
        let prefix = format!("group promote {group} ");
        self.advised().into_iter().find(|it| it.0.starts_with(&prefix))
    }

    /// Previews and then orders the promotion, which may take effect even if the command fails.
    fn promote_if_advised(&self, group: &str, site: &str) -> Option<Loss> {
        let (command, text) = self.advised_promotion(group)?;
        self.note(&text);
        let preview = format!("group promote {group} --site {site}");
        // The manager takes a moment to miss the nodes that were destroyed.
        let nodes = self.status()["nodes"].take();
        let is_as_it_is = |node: &Value| node["reachable"] == (node["site"] == site);
        if !nodes.as_array()?.iter().all(is_as_it_is) {
            return None;
        }
        let output = self.lab.admin(&preview).output().unwrap();
        let [said, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(!output.status.success() && error.contains("nothing was changed"), "{error}");
        if !command.starts_with(&preview) {
            return None;
        }
        let flags = error.rsplit_once("repeat this with").unwrap().1;
        let output = self.lab.admin(&format!("{preview} {flags}")).output().unwrap();
        self.note(&format!("{said}{}", String::from_utf8_lossy(&output.stderr)));
        let loses_nothing = text.contains(LOSES_NOTHING) || said.contains("loses no write");
        Some(if loses_nothing { Loss::Nothing } else { Loss::SinceTheSplit })
    }
}

/// What a promotion was said to lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Loss {
    Nothing,
    SinceTheSplit,
}
