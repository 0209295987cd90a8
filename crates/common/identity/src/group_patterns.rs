//! The groups to which a credential is limited.

use std::fmt;
use std::str::FromStr;

use glob::Pattern;

use crate::Error;

const LEN_MAX: usize = 1024;

/// Patterns with `*`, `?` and `[...]`, parted by commas. A name must match one of them as a whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupPatterns(Vec<Pattern>);

impl GroupPatterns {
    pub fn matches(&self, group: &str) -> bool {
        self.0.iter().any(|pattern| pattern.matches(group))
    }
}

impl FromStr for GroupPatterns {
    type Err = Error;

    fn from_str(text: &str) -> Result<GroupPatterns, Error> {
        let is_plain = text.len() <= LEN_MAX
            && text.chars().all(|c| c.is_ascii_alphanumeric() || "_-.:*?[]!,".contains(c));
        let pattern = |it: &str| Pattern::new(it).ok().filter(|_| is_plain && !it.is_empty());
        let patterns: Option<_> = text.split(',').map(pattern).collect();
        patterns.map(GroupPatterns).ok_or_else(|| Error::BadPatterns(text.into()))
    }
}

impl fmt::Display for GroupPatterns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(Pattern::as_str)).join(","))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Authority, Identity, Role, Terms};

    #[test]
    fn a_certificate_keeps_its_limit_and_states_no_role_without_it() {
        for rights in ["operator/db-*,web", "viewer/db-[0-9],w?b"] {
            let holder = Identity::with_rights("ann", rights).unwrap();
            let issued = Authority::generate().unwrap().issue(&holder, &Terms::default()).unwrap();
            let groups = issued.identity().groups().unwrap();
            let names = ["db-1", "web", "xdb-1", "web2", "DB-1"];
            assert_eq!(names.map(|it| groups.matches(it)), [true, true, false, false, false]);
            assert!(rights.parse::<Role>().is_err());
        }
        for bad in ["admin/db", "operator/", "operator/a,", "operator/a/b", "viewer/[", "host/a"] {
            assert!(Identity::with_rights("ann", bad).is_err(), "{bad}");
        }
    }
}
