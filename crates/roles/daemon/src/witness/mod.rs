//! `twinsite witness`: runs the [`Witness`] state machine, and saves its group records to disk.

mod command;
mod control;
mod group_records;
mod ring;
mod saver;
mod store;

use std::convert::Infallible;
use std::sync::mpsc;
use std::task::{Context, Poll};

use anyhow::Context as _;
use twinsite_api::sync::{self, Contact, OrderId, Update, WitnessOrder, WitnessSync};
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Environment, Network, Options, clock, drive};
use twinsite_protocol::types::ids::WitnessId;
use twinsite_protocol::types::status::GroupStatus;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::witness::{RecordChange, Witness, WitnessInput, WitnessOutput};
use twinsite_settings::WitnessSettings;
use twinsite_storage::{Folder, OwnFolder, Owner};

pub use self::command::Command;
use self::control::{Control, Request};
use self::saver::Saver;
use self::store::Store;
use crate::mailbox::{Mailbox, MailboxSender, mailbox};
use crate::monitor::Monitor;
use crate::{Args, process, removals};

pub fn run(args: &Args) -> anyhow::Result<()> {
    let settings: WitnessSettings = twinsite_settings::load(&args.config)?;
    let in_force = InForce::read(&settings.dir)?;
    process::run(&in_force, serve(settings, in_force.clone()))
}

async fn serve(settings: WitnessSettings, in_force: InForce) -> anyhow::Result<Infallible> {
    let credential = Credential::load_as(&settings.credential, Role::Witness(settings.id))?;
    let own_folder = OwnFolder::check(&settings.dir, &credential.deployment())?;
    let _folder = Folder::claim(&settings.dir, Owner::Witness(settings.id))?;
    own_folder.mark();
    let monitor = Monitor::start(Role::Witness(settings.id), &[], settings.metrics)?;
    let (address, metrics_cell) = (settings.manager, monitor.metrics_cell());
    let (removals, revocations) = removals::load(&settings.dir, &credential)?;
    let manager =
        Contact { address, credential: credential.clone(), metrics_cell, removals, in_force };
    if settings.renew == Some(true) {
        crate::joined::keep_current(&manager, &settings.credential, None, None)?;
    }
    let (mut store, known) = Store::open(&settings.dir)
        .with_context(|| format!("cannot read the group records in {}", settings.dir.display()))?;
    let network = Network::start(Options {
        credential,
        listener: Some(process::listen(&settings.listen).await?),
        addresses: Default::default(),
        cuts_file: None,
        compression: Compression::Off,
        revocations,
        in_force: manager.in_force.clone(),
    })?;
    tracing::info!(group_records = known.len(), "the witness is up");

    let (sender, mailbox) = mailbox();
    let saver = Saver::start(move |batch| store.save(batch))?;
    let (asked, promotions) = mpsc::channel();
    let manager = follow_manager(&manager, settings.id, sender, asked);
    let (requests, commands) = tokio::sync::mpsc::channel(1);
    tokio::task::spawn_local(Control::of(&settings.dir)?.serve(requests));
    let environment = WitnessEnvironment { saver, mailbox, commands, manager, promotions, monitor };
    twinsite_busy_poll::wake_promptly();
    drive(
        Witness::new(settings.id, rand::random(), known, clock::now())
            .awaiting_recall(clock::now()),
        network,
        environment,
    )
    .await
}

fn follow_manager(
    manager: &Contact,
    id: WitnessId,
    sender: MailboxSender<WitnessInput, Update<GroupStatus>>,
    asked: mpsc::Sender<OrderId>,
) -> WitnessSync {
    let asker = sender.clone();
    let apply = move |orders: Vec<WitnessOrder>| {
        for order in orders {
            sender.order(match order {
                WitnessOrder::Promote(group, order_id, promotion) => {
                    // It fails only while the process is exiting.
                    let _ = asked.send(order_id);
                    WitnessInput::Promote(group, promotion)
                }
                WitnessOrder::Recall(configs) => WitnessInput::Recall(configs),
                WitnessOrder::DeleteGroup(group) => WitnessInput::DeleteGroup(group),
            });
        }
    };
    sync::witness(manager, id, move || asker.status(), apply)
}

struct WitnessEnvironment {
    saver: Saver<RecordChange>,
    mailbox: Mailbox<WitnessInput, Update<GroupStatus>>,
    commands: tokio::sync::mpsc::Receiver<Request>,
    manager: WitnessSync,
    /// The ids of the promotions in the mailbox, which bounds them. The witness answers each once, in order.
    promotions: mpsc::Receiver<OrderId>,
    monitor: Monitor,
}

impl Environment<Witness> for WitnessEnvironment {
    type Error = anyhow::Error;

    fn poll_inputs(
        &mut self,
        witness: &mut Witness,
        cx: &mut Context<'_>,
        inputs: &mut Vec<WitnessInput>,
    ) -> anyhow::Result<()> {
        if let Poll::Ready(saved) = self.saver.poll_saved(cx) {
            inputs.push(WitnessInput::Saved(saved.context("cannot save the group records")?));
        }
        while let Poll::Ready(Some((groups, reply))) = self.commands.poll_recv(cx) {
            // The command may have given up.
            let _ = reply.send(witness.unsure_groups());
            for group in groups {
                tracing::warn!(%group, "the operator has vouched for the group");
                inputs.push(WitnessInput::Vouch(group));
            }
        }
        self.mailbox.poll(cx, inputs, || witness.take_changes(clock::now()).map(Update::Since));
        Ok(())
    }

    fn tick(&mut self, inputs: &mut Vec<WitnessInput>) {
        inputs.push(WitnessInput::WallTime(clock::wall_time()));
    }

    fn begin_turn(&mut self, now: Instant, witness: &Witness, network: &mut Network<Message>) {
        self.monitor.begin_turn(now, witness, network);
    }

    fn output(&mut self, output: WitnessOutput) {
        match output {
            WitnessOutput::Save(id, group, change) => self.saver.queue(id, group, change),
            WitnessOutput::Arbitration(arbitration) => {
                self.monitor.vitals.arbitrations += 1;
                self.manager.arbitration(arbitration);
            }
            WitnessOutput::Promotion(group, result) => {
                tracing::info!(?group, ?result, "a promotion was asked for");
                let order_id = self.promotions.try_recv().expect("each answer follows its order");
                self.manager.promotion(group, order_id, result);
            }
        }
    }

    fn end_turn(&mut self) {
        self.saver.commit();
    }
}
