//! Parses and formats sizes and rates.

pub(crate) use twinsite_api::words::size as show;
pub(crate) use twinsite_settings::parse_size as parse;

/// Parses a rate such as `200MiB/s`, `200MiB` or `2Gbit` into bytes per second.
pub(crate) fn parse_rate(text: &str) -> Result<u64, String> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let rate = match amount.strip_suffix("bit") {
        Some(bits) => parse(&format!("{bits}B")).ok().map(|bits| bits / 8),
        // Refuse `2Gb` and `2G`, which could mean either bits or bytes.
        None => parse(amount).ok().filter(|_| amount.ends_with(|c| matches!(c, 'B' | '0'..='9'))),
    };
    rate.ok_or_else(|| "write a rate such as 2Gbit or 200MiB/s".to_owned())
}

pub(crate) fn show_rate(bytes_per_second: u64) -> String {
    let megabits = bytes_per_second as f64 * 8e-6;
    format!("{}/s ({megabits:.1} Mbit/s)", show(bytes_per_second))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_in_bits_or_bytes_and_never_guessed() {
        assert_eq!(parse_rate("2Gbit"), Ok(250_000_000));
        assert_eq!(parse_rate("800kbit/s"), Ok(100_000));
        assert_eq!(parse_rate("200MiB/s"), Ok(200 << 20));
        assert_eq!(parse_rate("1048576"), Ok(1 << 20));
        for bad in ["", "2Gb", "2Gb/s", "2G", "fast", "-1Gbit"] {
            assert!(parse_rate(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn sizes_are_exact() {
        assert_eq!(parse("4096"), Ok(4096));
        assert_eq!(parse("67GiB"), Ok(67 << 30));
        assert_eq!([parse("10G"), parse("10g"), parse("10240M")], [const { Ok(10 << 30) }; 3]);
        assert_eq!(parse("10GB"), Ok(10_000_000_000));
        assert_eq!(parse("1.5MiB"), Ok(3 << 19));
        assert_eq!(parse("1024TiB"), Ok(1 << 50));
        for bad in ["", "-1GiB", "GiB", "12 parsecs"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
