//! The witnesses' processes and disks. A call that names none means the first.

use std::time::Duration;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::GroupStatus;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::witness::{Promotion, Recollection, Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Event, Machine};

use super::{Cluster, WITNESS, WitnessDisk, index};
use crate::common::poll;

impl Cluster {
    pub(crate) fn tell_witness(&mut self, input: WitnessInput) {
        self.tell_witness_at(WITNESS, input);
    }

    pub(crate) fn tell_witness_at(&mut self, witness: Peer, input: WitnessInput) {
        self.witnesses[index(witness)].witness.handle(self.now, Event::Local(input));
    }

    pub(crate) fn promote(&mut self, site: Site) {
        let (known, emptied) = Default::default();
        let promotion = Promotion { site, known, accept_older: false, emptied, preview: None };
        self.tell_witness(WitnessInput::Promote(self.layout.group, promotion));
    }

    pub(crate) fn hang_disk(&mut self, witness: Peer) {
        self.witnesses[index(witness)].hangs = true;
    }

    /// Lets later saves end. Those that hung are lost.
    pub(crate) fn mend_disk(&mut self, witness: Peer) {
        self.witnesses[index(witness)].hangs = false;
    }

    pub(crate) fn witness_disk(&self, witness: Peer) -> WitnessDisk {
        self.witnesses[index(witness)].disk.clone()
    }

    pub(crate) fn restart_witness(&mut self, witness: Peer, disk: WitnessDisk) {
        self.disconnect(witness);
        self.stopped.remove(&witness);
        let (id, records) = (WitnessId(index(witness) as u8), disk.clone().into_iter().collect());
        let host = &mut self.witnesses[index(witness)];
        let witness = Witness::new(id, self.now.0, records, self.now).with_version(Version::NEWEST);
        (host.witness, host.disk) = (witness, disk);
        (host.saving, host.unsaved) = (None, None);
    }

    pub(crate) fn restart_witness_on_an_empty_disk(&mut self) {
        self.restart_witness(WITNESS, WitnessDisk::new());
    }

    /// Restarts a witness as its daemon does, so that it waits for the manager. From now on no operator comes unasked.
    pub(crate) fn restart_managed_witness(&mut self, witness: Peer, disk: WitnessDisk) {
        self.operator_vouches = false;
        self.restart_witness(witness, disk);
        let mut host = self.witnesses.remove(index(witness));
        host.witness = host.witness.awaiting_recall(self.now);
        self.witnesses.insert(index(witness), host);
    }

    pub(crate) fn witness_status(&self, witness: Peer) -> GroupStatus {
        self.witnesses[index(witness)].witness.status().remove(0)
    }

    /// For each group, the site that has gone on alone.
    pub(crate) fn winners(&self) -> Vec<Option<Site>> {
        self.witnesses[0].witness.status().iter().map(|it| it.config.sole_site()).collect()
    }

    /// The witness's count of the writes that only one site holds.
    pub(crate) fn writes_at_risk(&self) -> u64 {
        self.witnesses[0].witness.status()[0].at_risk.writes
    }

    /// What a manager would keep of the witness's status.
    pub(crate) fn recollection(&self) -> Recollection {
        let GroupStatus { group, config, watermarks, tail_limits, .. } =
            self.witnesses[0].witness.status().remove(0);
        Recollection { group, key: self.layout.key, config, watermarks, tail_limits }
    }

    pub(crate) fn offers_image_on(&self, node: NodeId) -> bool {
        let mut images = self.witnesses[0]
            .witness
            .status()
            .into_iter()
            .flat_map(|it| it.promoted_images)
            .flatten();
        images.any(|image| image.placement.node == node)
    }

    pub(crate) fn witness_config(&self) -> Option<Config> {
        Some(
            self.witnesses[0]
                .witness
                .status()
                .into_iter()
                .find(|it| it.group == self.layout.group)?
                .config,
        )
    }

    /// The newest configuration that a witness has put in force.
    pub(crate) fn newest_config(&self) -> Config {
        let configs =
            self.witnesses.iter().flat_map(|it| it.witness.status()).map(|status| status.config);
        configs.max_by_key(|config| config.id).expect("a witness knows of the group")
    }

    pub(super) fn running_witnesses(&self) -> Vec<Peer> {
        let all = (0..self.witnesses.len() as u8).map(WitnessId).map(Peer::Witness);
        all.filter(|it| !self.stopped.contains(it)).collect()
    }

    pub(super) fn poll_witness(&mut self, id: Peer) {
        if self.operator_vouches {
            for unsure in self.witnesses[index(id)].witness.unsure_groups() {
                self.tell_witness_at(id, WitnessInput::Vouch(unsure.group));
            }
        }
        for effect in poll(&mut self.witnesses[index(id)].witness, self.now) {
            let output = self.carry_out(id, effect);
            let host = &mut self.witnesses[index(id)];
            if let Some(WitnessOutput::Save(save, group, change)) = output
                && !host.hangs
            {
                change.apply(group, &mut host.disk);
                match self.witness_save_time {
                    Duration::ZERO => self.tell_witness_at(id, WitnessInput::Saved(save)),
                    _ => host.unsaved = Some(save),
                }
            }
        }
        let host = &mut self.witnesses[index(id)];
        if let Some((_, save)) = host.saving.take_if(|(end, _)| *end <= self.now) {
            host.witness.handle(self.now, Event::Local(WitnessInput::Saved(save)));
        }
        if host.saving.is_none() {
            host.saving = host.unsaved.take().map(|save| (self.now + self.witness_save_time, save));
        }
    }
}
