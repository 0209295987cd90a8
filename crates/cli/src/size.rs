//! Sizes as operators write them.

use bytesize::ByteSize;

/// Takes a number of bytes, or one with a unit such as `512MiB`. The manager judges the result.
pub(crate) fn parse(text: &str) -> Result<u64, String> {
    let size = text.parse::<ByteSize>().map_err(|_| "write a size such as 512MiB or 67GiB")?;
    Ok(size.as_u64())
}

pub(crate) fn show(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_exact() {
        assert_eq!(parse("4096"), Ok(4096));
        assert_eq!(parse("67GiB"), Ok(67 << 30));
        assert_eq!(parse("1.5MiB"), Ok(3 << 19));
        assert_eq!(parse("1024TiB"), Ok(1 << 50));
        for bad in ["", "-1GiB", "GiB", "12 parsecs"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
