//! `twinsite guests`.

use serde_json::json;
use twinsite_api::GuestTrouble;
use twinsite_api::admin::{Client, GuestView};

use crate::output::{Format, table};

pub(crate) fn run(client: &Client, format: Format) -> anyhow::Result<()> {
    let guests = client.status()?.guests;
    format.print(&json!({"guests": guests}), |_| list(&guests))
}

fn list(guests: &[GuestView]) -> String {
    if guests.is_empty() {
        return "No gateway that is heard knows of a guest that is paused, fenced or yet to start."
            .into();
    }
    let rows = guests.iter().map(|guest| {
        let (state, remedy) = match guest.trouble {
            GuestTrouble::Unstarted => ("unstarted", "wait: it starts once its volumes serve"),
            GuestTrouble::Paused => {
                ("paused", "wait, or destroy it and start it where it is served")
            }
            GuestTrouble::Failing => ("failing", "see virsh domblkerror, and then resume it"),
            GuestTrouble::Shared => ("shared", "restart it: its cluster may have gone on"),
            GuestTrouble::Fenced => ("fenced", "destroy it, and start it unless it runs elsewhere"),
        };
        let volume = guest.volume.as_ref().map_or("-".into(), ToString::to_string);
        [guest.printable_name(), guest.gateway.clone(), state.into(), volume, remedy.into()]
    });
    table(["GUEST", "GATEWAY", "STATE", "VOLUME", "WHAT TO DO"], rows)
}
