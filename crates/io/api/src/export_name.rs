//! The name by which a host asks a gateway for a volume.

use std::fmt;
use std::str::FromStr;

use twinsite_protocol::types::fence::{BadGrant, Grant, SEAT_NAME_MAX};

use crate::Name;

/// `VOLUME[/SEAT][~GRANT]`
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportName {
    pub volume: Name,
    pub seat: Option<Name>,
    pub grant: Option<Grant>,
}

/// The error for a string that is not an [`ExportName`]. It leaves the string out, which may be long.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadExportName {
    #[error("no volume can have that name; an export is called VOLUME[/SEAT][~GRANT]")]
    Volume,
    #[error(
        "the name of a seat, after the /, has 1 to {SEAT_NAME_MAX} letters, digits and _ - . : and \
         begins with a letter, a digit or _"
    )]
    Seat,
    #[error("what follows the ~ is not a grant; use the name that `twinsite claim` has printed")]
    Grant,
}

fn split(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(before, after)| (before, Some(after)))
}

impl FromStr for ExportName {
    type Err = BadExportName;

    fn from_str(text: &str) -> Result<ExportName, BadExportName> {
        let (text, grant) = split(text, '~');
        let (volume, seat) = split(text, '/');
        let parse_seat = |seat: &str| seat.parse().ok().filter(|_| seat.len() <= SEAT_NAME_MAX);
        Ok(ExportName {
            volume: volume.parse().map_err(|_| BadExportName::Volume)?,
            seat: seat.map(|seat| parse_seat(seat).ok_or(BadExportName::Seat)).transpose()?,
            grant: grant.map(str::parse).transpose().map_err(|BadGrant| BadExportName::Grant)?,
        })
    }
}

impl fmt::Display for ExportName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.volume)?;
        self.seat.iter().try_for_each(|seat| write!(f, "/{seat}"))?;
        self.grant.iter().try_for_each(|grant| write!(f, "~{grant}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRANT: &str = "00000000000000ab-0-1f";

    #[test]
    fn each_form_reads_back_as_it_was_written() {
        for text in ["v", "v/db1", &format!("v~{GRANT}"), &format!("v/db1~{GRANT}")] {
            let name: ExportName = text.parse().unwrap();
            assert_eq!((name.volume.as_str(), &*name.to_string()), ("v", text));
        }
    }

    #[test]
    fn a_mistake_is_blamed_on_its_part() {
        let error = |text: &str| text.parse::<ExportName>().unwrap_err();
        for text in ["", "/s", "v@snapshot", &format!("~{GRANT}")] {
            assert_eq!(error(text), BadExportName::Volume, "{text}");
        }
        for text in ["v/", "v/a/b", &format!("v/{}", "s".repeat(SEAT_NAME_MAX + 1))] {
            assert_eq!(error(text), BadExportName::Seat, "{text}");
        }
        for text in ["v~", "v~1", &format!("v~{GRANT}/s"), &format!("v~{GRANT}\n")] {
            assert_eq!(error(text), BadExportName::Grant, "{text}");
        }
    }
}
