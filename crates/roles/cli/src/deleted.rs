//! `twinsite volume delete`, and the list of deleted volumes.

use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, DeleteVolume, DeletedVolume, Error, VolumeView};

use crate::confirm::Confirmation;
use crate::output::{Format, date, moment, some_of, table};
use crate::size;

const DEFERRED: &str =
    "will be purged once both sites have its clones, and can be undeleted until then.";

pub(crate) fn delete(
    client: &Client,
    name: &Name,
    options: DeleteVolume,
    confirmation: Confirmation,
    format: Format,
) -> anyhow::Result<()> {
    confirmation.ask(name, || Ok(describe_loss(&client.volume(name)?, options)))?;
    let namesakes = || {
        let all = client.deleted_volumes(None).ok();
        all.map(|all| Vec::from_iter(all.into_iter().filter(|it| it.name == *name)))
    };
    let before = namesakes();
    let kept = || {
        before.as_ref().zip(namesakes()).map(|(before, after)| {
            after.into_iter().find(|new| before.iter().all(|old| old.handle != new.handle))
        })
    };
    match client.delete_volume_with(name, options) {
        // The deletion has outlasted its ticket, so the manager cannot tell that its caller still waits.
        Err(late @ Error::Refused { status: 412, .. }) if options.purge => {
            // Another volume may have had the name meanwhile, and only the error says which is ours.
            let (said, mut all) = (late.to_string(), namesakes().into_iter().flatten());
            let ours = all.find(|it| said.contains(&format!("purge {}`", it.handle)));
            client.purge_volume(&ours.ok_or(late)?.handle)?;
        }
        outcome => outcome?,
    }
    let kept = kept();
    let fate = match &kept {
        Some(Some(_)) if options.purge => format!(" It {DEFERRED}"),
        Some(Some(it)) => format!(
            " `twinsite volume undelete {name}` brings it back until {}, unless its space is needed.",
            date(&it.kept_until)
        ),
        Some(None) => " It has been purged, and cannot be undeleted.".to_owned(),
        None => String::new(),
    };
    let answer = json!({"deleted": name, "kept_until": kept.flatten().map(|it| it.kept_until)});
    format.print(&answer, |_| format!("Deleted volume {name}.{fate}"))
}

pub(crate) fn purge(
    client: &Client,
    name: &Name,
    accept_data_loss: bool,
    format: Format,
) -> anyhow::Result<()> {
    match accept_data_loss {
        true => client.erase_volume(name)?,
        false => client.purge_volume(name)?,
    }
    let kept = client.deleted_volumes(None).unwrap_or_default();
    let is_deferred = kept.iter().any(|it| [&it.name, &it.handle].contains(&name));
    format.print(&json!({"purged": name, "deferred": is_deferred}), |_| match is_deferred {
        true => format!("Volume {name} {DEFERRED}"),
        false => format!("Purged volume {name}."),
    })
}

fn describe_loss(volume: &VolumeView, options: DeleteVolume) -> String {
    let VolumeView { name, group, size_bytes, hosts, .. } = volume;
    let users = match some_of(hosts.iter().map(Name::as_str)) {
        hosts if hosts.is_empty() => hosts,
        hosts => format!(" It is attached to {hosts}."),
    };
    let (size, when) =
        (size::show(*size_bytes), if options.purge { "now" } else { "within a day" });
    format!("Volume {name} ({size}, in group {group}) will be erased at both sites {when}.{users}")
}

pub(crate) fn list(volumes: &[DeletedVolume]) -> String {
    if volumes.is_empty() {
        return "No deleted volume is kept.".into();
    }
    let rows = volumes.iter().map(|it| {
        [
            it.name.to_string(),
            it.group.to_string(),
            size::show(it.size_bytes),
            it.used_bytes.map_or("-".to_owned(), size::show),
            moment(&it.deleted),
            date(&it.kept_until),
            it.handle.to_string(),
        ]
    });
    table(["VOLUME", "GROUP", "SIZE", "USED", "DELETED", "KEPT UNTIL", "HANDLE"], rows)
}
