//! A gateway's question to the manager about a volume whose shard it cannot reach.

use twinsite_formats::InForce;
use twinsite_protocol::gateway::{VolumeAddress, Voucher};
use twinsite_protocol::util::codec;

use super::discovery::LeaderDiscovery;
use super::wire::VOUCHER_PATH;
use super::{Contact, exchange};

/// Asks on connections of its own, so that a handshake does not wait for the gateway's long poll.
pub struct Vouchers {
    agent: ureq::Agent,
    in_force: InForce,
    discovery: LeaderDiscovery,
}

impl Vouchers {
    pub fn new(manager: &Contact) -> Vouchers {
        Vouchers {
            agent: manager.agent(),
            in_force: manager.in_force.clone(),
            discovery: LeaderDiscovery::new(manager),
        }
    }

    /// Blocks until the manager has answered. There is none if it does not, or knows too little.
    pub fn ask(&self, volume: VolumeAddress) -> Option<Voucher> {
        self.discovery.refresh();
        let url = self.discovery.url(VOUCHER_PATH);
        let (voucher, is_caretaker) = exchange::post::<Option<Voucher>>(
            &self.agent,
            &self.in_force,
            None,
            &url,
            codec::to_vec(&volume),
        )
        .ok()?;
        voucher.map(|it| Voucher { is_sure: it.is_sure && !is_caretaker, ..it })
    }
}
