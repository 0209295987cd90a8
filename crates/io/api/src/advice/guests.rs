//! Advice about the guests that do not work.

use std::collections::BTreeMap;

use super::Advice;
use crate::GuestTrouble;
use crate::admin::Status;
use crate::words::some_of;

pub(super) fn advise(status: &Status) -> impl Iterator<Item = Advice> {
    let mut by_trouble = BTreeMap::<_, Vec<_>>::new();
    for guest in &status.guests {
        let name = guest.printable_name();
        by_trouble.entry(guest.trouble).or_default().push(format!("{name} at {}", guest.gateway));
    }
    by_trouble.into_iter().rev().map(|(trouble, names)| {
        let (headline, remedy) = words_for(trouble);
        let some = some_of(names.iter().map(String::as_str));
        let rest = if names.len() > 3 { " `twinsite guests` lists them all." } else { "" };
        Advice::urgent(headline, format!("{headline}: {some}. {remedy}{rest}"))
    })
}

fn words_for(trouble: GuestTrouble) -> (&'static str, &'static str) {
    match trouble {
        GuestTrouble::Unstarted => (
            "Guests wait to be started",
            "Each starts by itself once its volumes serve its site, unless it runs elsewhere by then.",
        ),
        GuestTrouble::Paused => (
            "Guests are paused",
            "Each resumes by itself once its volumes serve its site. If one cannot wait, destroy it \
             and start it at the site that serves.",
        ),
        GuestTrouble::Failing => (
            "Guests are paused by an error",
            "`virsh domblkerror` names the disk, and the gateway's log may say why. Mend that, and \
             run `virsh resume`.",
        ),
        GuestTrouble::Shared => (
            "Guests with a shared disk are paused",
            "Their cluster may have taken them for dead, so nothing resumes them. Restart each, or \
             resume it if you know that no other member has recovered its work.",
        ),
        GuestTrouble::Fenced => (
            "Guests have been fenced",
            "They cannot write again. Run `virsh destroy` for each, and start it anew unless it runs \
             elsewhere.",
        ),
    }
}
