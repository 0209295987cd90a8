//! `twinsite group fence` and `unfence`.

use twinsite_api::Name;
use twinsite_api::admin::{Bulk, Client, FenceHost};

use crate::confirm::Confirmation;
use crate::output::{Format, count};
use crate::selection::Selection;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(super) struct Args {
    #[command(flatten)]
    selection: Selection,
    /// The name of a gateway, of a registered host, or in a client's certificate.
    #[arg(long)]
    host: Name,
}

impl Args {
    fn request(&self, client: &Client) -> anyhow::Result<Bulk<FenceHost>> {
        let request = FenceHost { host: self.host.clone(), dry_run: self.selection.dry_run };
        Ok(Bulk { names: self.selection.groups(client)?, request })
    }

    pub(super) fn fence(
        &self,
        client: &Client,
        confirmation: Confirmation,
        format: Format,
    ) -> anyhow::Result<()> {
        let (request, host) = (self.request(client)?, &self.host);
        if !self.selection.dry_run {
            let groups = count(request.names.len() as u64, "group");
            let loss = format!("Whatever uses {groups} on {host} will get I/O errors at once.");
            confirmation.ask(host, || Ok(loss))?;
        }
        format.print(&client.fence(&request)?, |it| match (self.selection.dry_run, it.volumes) {
            (true, volumes) => format!("{host} would be shut out of {}.", count(volumes, "volume")),
            (false, _) => format!("{host} is shut out. No write made in that name can land now."),
        })
    }

    pub(super) fn unfence(&self, client: &Client, format: Format) -> anyhow::Result<()> {
        let tense = if self.selection.dry_run { "would be" } else { "has been" };
        format.print(&client.unfence(&self.request(client)?)?, |it| {
            format!("{} {tense} let into {} more.", self.host, count(it.volumes, "volume"))
        })
    }
}
