//! The options by which `volume set` and `group set` limit hosts' requests.

use twinsite_protocol::flow::IoLimit;

use crate::size;

/// The new rates. Zero stands for `none`, as in the API.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct LimitArgs {
    /// The most reads and writes a second through each gateway, or `none`.
    #[arg(long, value_name = "N|none", value_parser = parse_requests, group = "change")]
    pub max_iops: Option<u64>,
    /// The most data a second through each gateway, such as 200MiB/s or 2Gbit, or `none`.
    #[arg(long, value_name = "RATE|none", value_parser = parse_bytes, group = "change")]
    pub max_bandwidth: Option<u64>,
}

impl LimitArgs {
    pub(crate) fn is_given(self) -> bool {
        self.max_iops.or(self.max_bandwidth).is_some()
    }
}

fn parse_requests(text: &str) -> Result<u64, String> {
    rate_or_none(text, |text| text.parse().map_err(|_| "write a whole number, or `none`".into()))
}

fn parse_bytes(text: &str) -> Result<u64, String> {
    rate_or_none(text, size::parse_rate)
}

fn rate_or_none(text: &str, parse: fn(&str) -> Result<u64, String>) -> Result<u64, String> {
    if text == "none" {
        return Ok(0);
    }
    match parse(text)? {
        0 => Err("a limit must be above zero; write `none` to remove it".into()),
        rate => Ok(rate),
    }
}

/// Such as "limited to 500 IOPS and 8.0 MiB/s at each gateway".
pub(crate) fn show(limit: IoLimit) -> String {
    let requests = limit.requests_per_second.map(|rate| format!("{rate} IOPS"));
    let bytes = limit.bytes_per_second.map(|rate| format!("{}/s", size::show(rate.get())));
    match Vec::from_iter(requests.into_iter().chain(bytes)).join(" and ") {
        rates if rates.is_empty() => "not limited".into(),
        rates => format!("limited to {rates} at each gateway"),
    }
}
