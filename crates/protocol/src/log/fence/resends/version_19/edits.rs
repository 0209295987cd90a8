//! The edits by which [`LastWrites`] are passed to a joiner.

use serde::{Deserialize, Serialize};

use super::{GRANTS_MAX, Kept, LastWrites, PARTS_MAX};
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, in_range};

/// What turns the writes of one grant that the joiner has into those that the source has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in super::super) struct GrantEdit {
    grant: Index,
    /// Ascending positions among the joiner's writes.
    removed: Vec<u16>,
    overwritten: Vec<u16>,
    added: Vec<Kept>,
}

impl GrantEdit {
    pub(in super::super) fn items(&self) -> usize {
        1 + self.removed.len() + self.overwritten.len() + self.added.len()
    }

    pub(in super::super) fn validate_all(edits: &[GrantEdit]) -> Validity {
        at_most(edits.len(), GRANTS_MAX)?;
        at_most(edits.iter().map(GrantEdit::items).sum(), GRANTS_MAX + 2 * PARTS_MAX)?;
        in_range(edits.iter().flat_map(|it| &it.added).map(|it| it.extent))
    }
}

impl LastWrites {
    fn of_grant(&self, grant: Index) -> impl Iterator<Item = (u16, Kept)> {
        let kept = self.0.iter().find(|it| it.0 == grant).into_iter().flat_map(|it| &it.1);
        (0..).zip(kept.copied())
    }

    /// It lists the grants that remain, in their order.
    pub(in super::super) fn edits_to(&self, new: &LastWrites) -> Vec<GrantEdit> {
        let mut edits = Vec::new();
        for (grant, kept) in &new.0 {
            let (mut removed, mut overwritten) = (Vec::new(), Vec::new());
            let mut rest = kept.iter().copied().peekable();
            for (at, old) in self.of_grant(*grant) {
                match rest.next_if(|new| [old, Kept { is_overwritten: true, ..old }].contains(new))
                {
                    None => removed.push(at),
                    Some(new) => overwritten.extend((new != old).then_some(at)),
                }
            }
            edits.push(GrantEdit { grant: *grant, removed, overwritten, added: rest.collect() });
        }
        edits
    }

    /// Only a faulty source's edits can exceed the bounds, and they leave nothing.
    pub(in super::super) fn edit(&mut self, edits: &[GrantEdit]) {
        let edited = |edit: &GrantEdit| {
            let lists = |positions: &[u16], at| positions.binary_search(&at).is_ok();
            let old = self.of_grant(edit.grant).filter(|(at, _)| !lists(&edit.removed, *at));
            let old = old.map(|(at, it)| Kept {
                is_overwritten: it.is_overwritten || lists(&edit.overwritten, at),
                ..it
            });
            (edit.grant, old.chain(edit.added.iter().copied()).collect())
        };
        let new = LastWrites(edits.iter().map(edited).collect());
        *self = if new.validate().is_ok() { new } else { LastWrites::default() };
    }
}
