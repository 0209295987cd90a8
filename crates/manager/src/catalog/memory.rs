//! What must still be known about a group when all who reported it are gone (P2).

use serde::{Deserialize, Serialize};
use twinsite_protocol::config::Config;
use twinsite_protocol::status::Exposure;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// The newest configuration that anybody has reported.
    pub config: Config,
    /// The highest counts that anybody has reported for its exposure.
    pub at_risk: Exposure,
}

impl Memory {
    pub(crate) fn new(config: &Config) -> Memory {
        Memory { config: config.clone(), at_risk: Exposure::default() }
    }

    pub(crate) fn see_config(&mut self, config: &Config) {
        if config.id > self.config.id {
            if !self.is_exposure_of(config) {
                self.at_risk = Exposure::default();
            }
            self.config = config.clone();
        }
    }

    pub(crate) fn see_counts(&mut self, counts: Exposure) {
        self.at_risk = highest(self.at_risk, counts);
    }

    /// Whether counts made under `config` belong to the exposure that is going on. One exposure may
    /// last through several configurations.
    pub(crate) fn is_exposure_of(&self, config: &Config) -> bool {
        let exposure = |config: &Config| config.sole_site().map(|site| (site, config.losses));
        exposure(config).is_some() && exposure(config) == exposure(&self.config)
    }
}

fn highest(one: Exposure, other: Exposure) -> Exposure {
    Exposure { writes: one.writes.max(other.writes), bytes: one.bytes.max(other.bytes) }
}
