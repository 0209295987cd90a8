//! The versions of what a folder holds.

use std::borrow::Cow;

use twinsite_formats::Upgrade;

/// The version of a folder, or of one value in it. A value's checksum covers its format, so each
/// says which it has, and a folder opens whichever of its files an upgrade has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format(pub u8);

impl Default for Format {
    fn default() -> Format {
        Format::CURRENT
    }
}

impl Format {
    /// Raised with every release that changes what a folder holds.
    pub const CURRENT: Format = Format(13);
    pub const OF_0_3: Format = Format(12);
    /// A checkpoint that is encrypted, with one of a known format inside. Earlier releases take it for a
    /// later one's, and stop.
    pub(crate) const SEALED: Format = Format(25);
    pub const KNOWN: [Format; 2] = [Format::CURRENT, Format::OF_0_3];

    /// The format under which a checksum `passes`. Later ones are tried too, so that what a later
    /// release wrote is not taken for damage.
    pub fn find(passes: impl Fn(Format) -> bool) -> Option<Format> {
        let later = (1..=16).map(|ahead| Format(Format::CURRENT.0 + ahead));
        Format::KNOWN.into_iter().chain(later).find(|format| passes(*format))
    }

    pub fn is_known(self) -> bool {
        Format::KNOWN.contains(&self)
    }

    /// Today's encoding of a value that is `encoded` in this format, which must be known.
    pub fn upgraded<'a>(
        self,
        encoded: &'a [u8],
        from_0_3: &Upgrade,
    ) -> postcard::Result<Cow<'a, [u8]>> {
        match self {
            Format::CURRENT => Ok(encoded.into()),
            Format::OF_0_3 => from_0_3.rewrite(encoded).map(Cow::from),
            unknown => panic!("{unknown:?} should have been refused"),
        }
    }
}
