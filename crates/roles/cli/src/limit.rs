//! What `volume limit` and `group limit` share.

use twinsite_api::admin::SetLimit;
use twinsite_protocol::types::limit::IoLimit;

use crate::size;

#[derive(Clone, Copy, Debug, clap::Args)]
#[group(required = true, multiple = true)]
pub(crate) struct Rates {
    /// The most requests a second, or `none`.
    #[arg(long, value_name = "N|none", value_parser = parse_requests)]
    iops: Option<u64>,
    /// The most data read and written a second, such as 200MiB/s or 2Gbit, or `none`.
    #[arg(long, value_name = "RATE|none", value_parser = parse_bytes)]
    bandwidth: Option<u64>,
}

impl Rates {
    pub(crate) fn request(self) -> SetLimit {
        SetLimit { requests_per_second: self.iops, bytes_per_second: self.bandwidth }
    }

    pub(crate) fn deed(self) -> String {
        format!("allowed {} at each gateway", self.request().describe())
    }
}

fn parse_requests(text: &str) -> Result<u64, String> {
    rate_or_none(text, |text| text.parse().map_err(|_| "write a whole number, or `none`".into()))
}

fn parse_bytes(text: &str) -> Result<u64, String> {
    rate_or_none(text, size::parse_rate)
}

/// The API takes zero for no limit, which is not what somebody who types it would expect.
fn rate_or_none(text: &str, parse: fn(&str) -> Result<u64, String>) -> Result<u64, String> {
    match (text, parse(text)) {
        ("none", _) => Ok(0),
        (_, Ok(0)) => Err("a limit must be above zero; write `none` to remove it".into()),
        (_, rate) => rate,
    }
}

/// It is empty if there is no limit.
pub(crate) fn show(limit: IoLimit) -> String {
    SetLimit::from(limit).describe()
}

/// A volume's own limit and its group's, or `none`.
pub(crate) fn show_both(own: IoLimit, of_group: IoLimit) -> String {
    let limits =
        [(own, ""), (of_group, " for the group")].into_iter().filter(|(it, _)| !it.is_unlimited());
    let limits = Vec::from_iter(limits.map(|(limit, whose)| show(limit) + whose));
    if limits.is_empty() { "none".to_owned() } else { limits.join("; ") }
}
