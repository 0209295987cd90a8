//! What the link is told: its shape, its routes and its cuts.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

/// The configuration file of `twinsite link`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSettings {
    /// Where [`crate::control`] requests are taken.
    pub control: SocketAddr,
    /// Where callers are answered, at every loopback address.
    pub port: u16,
    /// How many processes share the link's connections and its speed.
    pub parts: NonZeroU16,
    /// A JSON list of [`Cut`], read at the start and on request.
    pub cuts_file: PathBuf,
    pub shape: Shape,
    pub callers: Vec<End>,
    pub routes: Vec<Route>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// The round trip between the data sites.
    pub rtt: Duration,
    /// What the wandering of the delays adds to that, on average.
    #[serde(default)]
    pub jitter: Duration,
    /// The round trip between a data site and the witness's site.
    pub witness_rtt: Duration,
    /// The speed of each direction of each link.
    pub bandwidth: Bandwidth,
}

impl Default for Shape {
    fn default() -> Shape {
        Shape {
            rtt: Duration::from_micros(1500),
            jitter: Duration::ZERO,
            witness_rtt: Duration::from_millis(10),
            bandwidth: Bandwidth(NonZeroU64::new(10_000_000_000).expect("not zero")),
        }
    }
}

impl Shape {
    pub(crate) fn round_trip(&self, from: Place, to: Place) -> Duration {
        match (from, to) {
            _ if from == to => Duration::ZERO,
            (Place::Witness, _) | (_, Place::Witness) => self.witness_rtt,
            _ => self.rtt,
        }
    }

    pub(crate) fn jitter(&self, from: Place, to: Place) -> Duration {
        match (from, to) {
            (Place::A, Place::B) | (Place::B, Place::A) => self.jitter,
            _ => Duration::ZERO,
        }
    }
}

/// One of the three sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Place {
    A,
    B,
    Witness,
}

impl Place {
    pub fn data_site(self) -> Option<Site> {
        Site::BOTH.into_iter().find(|site| Place::from(*site) == self)
    }

    pub fn name(self) -> &'static str {
        match self {
            Place::A => "a",
            Place::B => "b",
            Place::Witness => "witness",
        }
    }
}

impl From<Site> for Place {
    fn from(site: Site) -> Place {
        match site {
            Site::A => Place::A,
            Site::B => Place::B,
        }
    }
}

/// The callers in one site may reach `to`, which listens on `target`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    pub target: SocketAddr,
    pub from_place: Place,
    pub to: End,
}

/// A process, or one of its listeners.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct End {
    /// What stands for it in an [`address`](crate::address()).
    pub number: u16,
    /// What stands for it in a cut.
    pub name: String,
    pub place: Place,
}

/// Nothing that one of `from` sends reaches one of `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    pub from: BTreeSet<String>,
    pub to: BTreeSet<String>,
}

impl Cut {
    pub fn drops(&self, from: &str, to: &str) -> bool {
        self.from.contains(from) && self.to.contains(to)
    }
}

/// Bits per second, written like `10Gbit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bandwidth(NonZeroU64);

const UNITS: [(&str, f64); 5] =
    [("Tbit", 1e12), ("Gbit", 1e9), ("Mbit", 1e6), ("kbit", 1e3), ("bit", 1.0)];

impl Bandwidth {
    pub(crate) fn time_for(self, bytes: usize) -> Duration {
        Duration::from_nanos((bytes as u64 * 8_000_000_000).div_ceil(self.0.get()))
    }

    pub(crate) fn divided_by(self, parts: NonZeroU16) -> Bandwidth {
        Bandwidth(NonZeroU64::new(self.0.get() / u64::from(parts.get())).unwrap_or(NonZeroU64::MIN))
    }

    pub fn bytes_in(self, span: Duration) -> usize {
        (span.as_secs_f64() * self.0.get() as f64 / 8.0) as usize
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a link speed is like 100Mbit or 10Gbit, from 1kbit to 1000Tbit")]
pub struct BadBandwidth;

impl std::str::FromStr for Bandwidth {
    type Err = BadBandwidth;

    fn from_str(text: &str) -> Result<Bandwidth, BadBandwidth> {
        let text = text.trim_end_matches("/s");
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or(BadBandwidth)?);
        let (_, scale) =
            UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit)).ok_or(BadBandwidth)?;
        let bits = number.trim().parse::<f64>().map_err(|_| BadBandwidth)? * scale;
        let sensible = NonZeroU64::new(bits as u64).filter(|_| (1e3..=1e15).contains(&bits));
        sensible.map(Bandwidth).ok_or(BadBandwidth)
    }
}

impl std::fmt::Display for Bandwidth {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let bits = self.0.get() as f64;
        let (unit, scale) = UNITS.iter().find(|(_, scale)| bits >= *scale).expect("at least a bit");
        write!(f, "{}{unit}", bits / scale)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_speeds_are_decimal_bits() {
        let speed = |text: &str| text.parse::<Bandwidth>();
        assert_eq!(speed("10Gbit").unwrap().time_for(1_250_000), Duration::from_millis(1));
        assert_eq!(speed("2500 mbit/s").unwrap().to_string(), "2.5Gbit");
        for bad in ["", "10", "Gbit", "0Gbit", "-1Mbit", "10GiB", "1bit"] {
            assert!(speed(bad).is_err(), "{bad}");
        }
    }
}
