//! The groups and volumes of a profile.
//!
//! The seed has no part in the layout, and a smaller layout is the start of a larger one. So one
//! import serves runs with any seed, and with any number of volumes up to its own.

use std::fmt::Write;
use std::ops::Range;

use super::Profile;
use crate::hash::hash;
use crate::load::BLOCK;
use crate::target::{Volume, Volumes};

pub(crate) const VOLUME_BYTES: u64 = 67 << 30;

const GROUP_VOLUMES_MIN: u64 = 14;
const GROUP_VOLUMES_MAX: u64 = 26;

/// The hosts of both sites write to the first journal of one group in this many.
const SHARED_JOURNAL_EVERY: usize = 10;

pub(crate) struct Layout {
    pub(super) profile: Profile,
    prefix: String,
    pub(super) groups: Vec<Group>,
    /// How many bytes of each volume, from its start, the load uses.
    pub(super) span: u64,
}

pub(super) struct Group {
    /// The journals are the group's first volumes.
    pub(super) journals: Range<u32>,
    pub(super) data: Range<u32>,
    /// The journal that the hosts of both sites write to.
    pub(super) shared_journal: Option<u32>,
    /// The site whose hosts use the group, as an index into the profile's sites.
    pub(super) site: usize,
    preferred_site: usize,
}

impl Layout {
    /// `volumes` is raised if the last group would otherwise lack a data volume, or a site a group.
    pub(crate) fn new(profile: Profile, volumes: u32, prefix: Option<&str>) -> Layout {
        let sites = profile.sites().len();
        let (mut groups, mut next) = (Vec::new(), 0);
        while next < volumes || groups.len() < sites {
            let draw = |purpose: u64, count: u64| hash([groups.len() as u64, purpose]) % count;
            let size = GROUP_VOLUMES_MIN + draw(0, GROUP_VOLUMES_MAX - GROUP_VOLUMES_MIN + 1);
            let first_data = next + 1 + draw(1, 2) as u32;
            let end = (next + size as u32).min(volumes).max(first_data + 1);
            let site = groups.len() % sites;
            // One group in four prefers the site that its hosts are not at.
            let preferred_site = (site + usize::from(draw(2, 4) == 0)) % sites;
            let (journals, data) = (next..first_data, first_data..end);
            let is_shared =
                sites == 2 && (groups.len() / sites).is_multiple_of(SHARED_JOURNAL_EVERY);
            let shared_journal = is_shared.then_some(journals.start);
            groups.push(Group { journals, data, shared_journal, site, preferred_site });
            next = end;
        }
        Layout {
            profile,
            prefix: prefix.unwrap_or(profile.name()).to_owned(),
            groups,
            span: VOLUME_BYTES,
        }
    }

    pub(crate) fn with_span(self, span: u64) -> Layout {
        Layout { span, ..self }
    }

    pub(crate) fn volumes(&self) -> Volumes {
        let journal_cell = self.profile.parameters().journal_sizes[0].0;
        let volume = |(index, group, volume): (usize, &Group, u32)| Volume {
            name: self.volume_name(index, volume),
            used: self.span,
            cell: if group.journals.contains(&volume) { journal_cell } else { BLOCK },
        };
        Volumes { all: self.rows().map(volume).collect(), journal: None }
    }

    /// The file for `twinsite volume import`, without the volumes for which `exists` is true.
    pub(crate) fn csv(&self, exists: impl Fn(&str) -> bool) -> String {
        let mut csv = "group,volume,size_bytes,prefer_site,access\n".to_owned();
        for (index, group, volume) in self.rows() {
            let (prefix, name) = (&self.prefix, self.volume_name(index, volume));
            let site = self.profile.sites()[group.preferred_site];
            let access = if group.shared_journal == Some(volume) { "shared" } else { "" };
            if !exists(&name) {
                writeln!(csv, "{prefix}-g{index},{name},{VOLUME_BYTES},{site},{access}")
                    .expect("a string accepts any text");
            }
        }
        csv
    }

    /// Every volume in order, with its group and that group's index.
    fn rows(&self) -> impl Iterator<Item = (usize, &Group, u32)> {
        self.groups.iter().enumerate().flat_map(|(index, group)| {
            (group.journals.start..group.data.end).map(move |volume| (index, group, volume))
        })
    }

    fn volume_name(&self, group: usize, volume: u32) -> String {
        format!("{}-g{group}-v{}", self.prefix, volume - self.groups[group].journals.start)
    }
}
