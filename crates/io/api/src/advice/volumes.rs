//! Advice about the hosts of volumes.

use super::Advice;
use crate::Name;
use crate::admin::Status;
use crate::words::some_of;

/// What to do about [`Status::served_at_one_site`].
pub const ONE_SITE_REMEDY: &str = "Each site needs a running gateway that the volume is attached to \
    (`twinsite volume attach`), with a Unix socket if the guest uses one.";

pub(super) fn advise(status: &Status) -> impl Iterator<Item = Advice> {
    let fenced = names(status.groups.iter().flat_map(|it| &it.fenced_volumes)).map(|volumes| {
        let text = format!(
            "A writer of {volumes} has been fenced; `twinsite volume list` says where and why. Stop \
             it, if it is a guest that was replaced or started twice. A volume that both sites \
             write at once is created with `--access shared`. To end this warning, set the access \
             with `twinsite volume set`, even to what it is."
        );
        Advice::non_urgent("A writer has been fenced", text)
    });
    let one_sided = names(status.served_at_one_site.iter()).map(|volumes| {
        let text =
            format!("A guest of {volumes} could not start at the other site. {ONE_SITE_REMEDY}");
        Advice::non_urgent("A guest could not start at the other site", text)
    });
    fenced.into_iter().chain(one_sided)
}

fn names<'a>(volumes: impl Iterator<Item = &'a Name>) -> Option<String> {
    Some(some_of(volumes.map(Name::as_str))).filter(|names| !names.is_empty())
}
