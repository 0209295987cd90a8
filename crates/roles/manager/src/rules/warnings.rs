//! The texts of the warnings that a group can have even while it is in sync.

use twinsite_api::Name;

use crate::catalog::Finding;

pub(crate) fn describe(group: &Name, node: &str, finding: Finding) -> String {
    match finding {
        Finding::Unvouched => format!(
            "possible loss: {node} went on from a disk that the witness could not check; if it \
             was promoted, a gateway has since shown that the last writes before that are \
             missing; if it restarted while its site ran alone, writes are missing only if that \
             disk was rolled back"
        ),
        Finding::Lost(blocks) => format!(
            "{node} found {blocks} block(s) with no good copy; restore them from a backup, or \
             write them again; `twinsite group diverged {group}` lists any contents of them that \
             an earlier copy has kept"
        ),
        Finding::Unreadable(blocks) => format!(
            "{node} found {blocks} block(s) with no good copy within reach; a copy that is absent \
             may have them, and repairs them when it is back, so do not restore them yet"
        ),
        Finding::Different(blocks) => format!(
            "{node} found {blocks} block(s) that differ between copies; this is a bug, so keep \
             the disks and report it"
        ),
        Finding::Unrepaired(blocks) => format!(
            "{node} found {blocks} block(s) that were still damaged at some copy after their \
             repair; run `twinsite group verify {group}`"
        ),
        Finding::Salvaged(..) => format!(
            "{node} keeps its old contents of blocks that the members cannot read, which may or \
             may not be current; see `twinsite group diverged {group}`"
        ),
        Finding::Diverged(_) => format!(
            "{node} has returned after a promotion, and keeps the extents that it gives up; see \
             `twinsite group diverged {group}`"
        ),
    }
}

pub(crate) fn came_back_empty(node: &str, has_shrunk: bool) -> String {
    let place = if has_shrunk { " on a far smaller file system" } else { "" };
    format!(
        "{node} has come back empty{place}; unless its disk was replaced, stop it, check that the \
         disk is mounted, and start it again"
    )
}

pub(crate) fn repair_held_back(node: &str) -> String {
    format!(
        "the copy on {node} is not rebuilt while most of its site is silent, since that looks like a \
         loss of power; if the node is gone for good, run `twinsite node drain {node}`"
    )
}

pub(crate) fn cannot_save(node: &str, trouble: &str) -> String {
    format!("{node} cannot save the extents that it gives up, so its resync waits: {trouble}")
}

pub(crate) fn keeps_replaced_copy(node: &str) -> String {
    format!(
        "{node} keeps a replaced copy until it has read and saved what it has of the lost blocks; \
         if that does not end, mend its disk or write those blocks again, or else stop it and, \
         once it is listed as lost, run `twinsite node remove {node} --accept-data-loss`"
    )
}

pub(crate) fn keeps_unsaved(group: &Name, node: &str, bytes: u64, is_former: bool) -> String {
    let meanwhile = match is_former {
        true => ", and until then it neither drops its former copy nor takes a new one",
        false => "",
    };
    format!(
        "{node} keeps {bytes} bytes that it has yet to read and save as diverged data{meanwhile}; \
         mend its disk, or run `twinsite group diverged {group} --give-up-unsaved`"
    )
}

pub(crate) fn held_nowhere(group: &Name) -> String {
    format!(
        "no node holds any of its data, unless it has moved to one that the catalog has \
         forgotten; if no such node can be added, and no disk with a copy brought back, \
         `twinsite group delete {group}` takes it out of the catalog"
    )
}

const RECOVER_CATALOG: &str = "restore the newest backup with `twinsite catalog restore FILE`, and \
    take in whatever it lacks with `twinsite catalog adopt`";

pub(crate) fn unlisted_group() -> String {
    format!(
        "the catalog does not list this group, so it cannot be changed, promoted or rebuilt on \
         other nodes; {RECOVER_CATALOG}"
    )
}

pub(crate) fn unlisted_volumes(count: usize) -> String {
    format!("its nodes hold {count} volume(s) that the catalog does not list; {RECOVER_CATALOG}")
}
