//! Turns the name that an NBD client asks for into a connection to a volume.

use std::net::IpAddr;

use twinsite_nbd::Export;
use twinsite_protocol::gateway::Identity;

use super::NbdBackend;
use super::handle::ExportHandle;

impl NbdBackend {
    pub(super) async fn export(
        &self,
        address: Option<IpAddr>,
        name: &str,
        host: Option<&str>,
    ) -> Option<Export<ExportHandle>> {
        let target = self.look_up(name, host, address).await?;
        let (volume, accepted) = self.connect(&target, Identity::Anonymous, None).await.ok()?;
        Some(Export { size: accepted.size, volume })
    }
}
