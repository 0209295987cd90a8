//! Decides whether a client may write over TCP by a volume's plain name, and so without a grant, and
//! whether it may read a snapshot by a name that has no id.

use std::sync::Arc;

use twinsite_api::sync::AnonymousWrites;
use twinsite_formats::InForce;
use twinsite_protocol::types::version::Version;
use twinsite_settings::{GatewaySettings, NbdAddress};

pub(super) struct AnonymousRule {
    setting: Option<bool>,
    in_force: InForce,
    /// Each connection that may write has a clone.
    permit: Permit,
}

/// Counts a connection that may write, for as long as it is kept.
#[derive(Clone, Default)]
pub(super) struct Permit(Arc<()>);

impl AnonymousRule {
    pub(super) fn new(settings: &GatewaySettings, in_force: InForce) -> AnonymousRule {
        let has_tcp = settings.nbd_addresses().iter().any(|it| matches!(it, NbdAddress::Tcp(_)));
        let setting = if has_tcp { settings.allows_anonymous_writes() } else { Some(false) };
        AnonymousRule { setting, in_force, permit: Permit::default() }
    }

    #[cfg(test)]
    pub(super) fn allowing() -> Arc<AnonymousRule> {
        Arc::new(AnonymousRule {
            setting: Some(true),
            in_force: InForce::default(),
            permit: Permit::default(),
        })
    }

    pub(super) fn permit(&self) -> Option<Permit> {
        let is_upgrading = || self.in_force.known().is_some_and(|it| it < Version::TAGGED);
        self.setting.unwrap_or_else(is_upgrading).then(|| self.permit.clone())
    }

    /// Whether a client that the gateway cannot recognise may read a snapshot by its name alone.
    pub(super) fn allows_snapshots_without_ids(&self) -> bool {
        self.setting == Some(true) || self.in_force.known().is_some_and(|it| it < Version::FACTS)
    }

    pub(super) fn report(&self) -> AnonymousWrites {
        match self.setting {
            Some(true) => AnonymousWrites::Allowed,
            None if Arc::strong_count(&self.permit.0) > 1 => AnonymousWrites::AtStake,
            _ => AnonymousWrites::None,
        }
    }
}
