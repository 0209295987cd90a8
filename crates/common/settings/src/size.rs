//! Sizes as people type them.

/// Parses a number of bytes, with or without a unit such as `MiB`. A lone letter is a binary unit, as for
/// qemu-img.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let is_binary = text.to_uppercase().ends_with(['K', 'M', 'G', 'T', 'P', 'E']);
    let size = format!("{text}{}", if is_binary { "iB" } else { "" }).parse::<bytesize::ByteSize>();
    Ok(size.map_err(|_| "write a size such as 512MiB or 67GiB")?.as_u64())
}
