//! `twinsite witness`: runs a [`Witness`] on each lane, and saves their group records to disk.

mod command;
mod control;
mod group_records;
mod post;
mod ring;
mod saver;
mod store;

use std::convert::Infallible;
use std::num::NonZeroU8;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};

use anyhow::Context as _;
use tokio::task::JoinSet;
use twinsite_api::sync::{self, Contact, OrderId, Update, WitnessOrder, WitnessSync};
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Environment, Network, Options, Port, Threads, clock, drive};
use twinsite_protocol::types::ids::{Lane, WitnessId};
use twinsite_protocol::types::status::{Changes, GroupStatus};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::witness::{
    RecordChange, Witness, WitnessInput, WitnessLanes, WitnessOutput,
};
use twinsite_settings::WitnessSettings;
use twinsite_storage::{Folder, OwnFolder, Owner};

pub use self::command::Command;
use self::control::{Control, Request};
use self::post::Post;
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
    crate::one_stop::await_manager(&settings.manager, &credential, &in_force).await?;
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
    let lanes = lanes_for(process::cores());
    let options = Options {
        credential,
        listener: Some(process::listen(&settings.listen).await?),
        addresses: Default::default(),
        cuts_file: None,
        compression: Compression::Off,
        revocations,
        in_force: manager.in_force.clone(),
    };
    let ports = Port::open(options, lanes.0.get())?;
    tracing::info!(group_records = known.len(), lanes = lanes.0, "the witness is up");

    let savers = Saver::start(lanes, move |batch| store.save(batch))?;
    let (senders, mailboxes): (Vec<_>, Vec<_>) = lanes.all().map(|_| mailbox()).unzip();
    let (asked, promotions): (Vec<_>, Vec<_>) = lanes.all().map(|_| mpsc::channel()).unzip();
    let monitors = Vec::from_iter(lanes.all().map(|lane| monitor.for_lane(lane)));
    let in_force = manager.in_force.clone();
    let manager = Arc::new(follow_manager(&manager, settings.id, lanes, senders, asked));
    let (post, mut controlled, mut failures) = (Post::new(lanes), Vec::new(), JoinSet::new());
    let threads = Threads::new(false);
    let parts = ports.into_iter().zip(savers).zip(mailboxes).zip(promotions).zip(monitors);
    for (lane, ((((port, saver), mailbox), promotions), monitor)) in lanes.all().zip(parts) {
        let (requests, commands) = tokio::sync::mpsc::channel(1);
        controlled.push(requests);
        let (post, manager, now) = (post.clone(), manager.clone(), clock::now());
        let environment = WitnessEnvironment {
            lane,
            post,
            saver,
            mailbox,
            commands,
            manager,
            promotions,
            monitor,
            in_force: in_force.clone(),
        };
        let witness = Witness::on_lane(lane, lanes, settings.id, rand::random(), &known, now)
            .with_version(in_force.get());
        let serve = move || drive(witness.awaiting_recall(now), Network::on(port), environment);
        failures.spawn_local(process::spawn_lane(&threads, lane, serve)?);
    }
    drop(known);
    tokio::task::spawn_local(Control::of(&settings.dir)?.serve(lanes, controlled));
    Err(failures.join_next().await.expect("a witness has a lane")?)
}

/// Only a stampede or a very busy survivor needs more than one, and no node has more than eight.
fn lanes_for(cores: usize) -> WitnessLanes {
    NonZeroU8::new((cores / 2).min(8) as u8).map_or(WitnessLanes::ONE, WitnessLanes)
}

fn follow_manager(
    manager: &Contact,
    id: WitnessId,
    lanes: WitnessLanes,
    senders: Vec<MailboxSender<WitnessInput, Changes<GroupStatus>>>,
    asked: Vec<mpsc::Sender<OrderId>>,
) -> WitnessSync {
    let askers = senders.clone();
    let status = move || {
        let mut all = Changes::default();
        for answer in Vec::from_iter(askers.iter().map(MailboxSender::ask_status)) {
            let Changes { changed, gone } = answer?.blocking_recv().ok()?;
            all.changed.extend(changed);
            all.gone.extend(gone);
        }
        Some(Update::Since(all))
    };
    let apply = move |orders: Vec<WitnessOrder>| {
        for order in orders {
            let input = match order {
                WitnessOrder::Promote(group, order_id, promotion) => {
                    // It fails only while the process is exiting.
                    let _ = asked[usize::from(lanes.of_group(group).0)].send(order_id);
                    WitnessInput::Promote(group, promotion)
                }
                WitnessOrder::Recall(configs) => WitnessInput::Recall(configs),
                WitnessOrder::DeleteGroup(group) => WitnessInput::DeleteGroup(group),
            };
            for (lane, part) in input.among(lanes) {
                senders[usize::from(lane.0)].order(part);
            }
        }
    };
    sync::witness(manager, id, status, apply)
}

/// Connects one lane to the others, the disk, the manager and the operator.
struct WitnessEnvironment {
    lane: Lane,
    post: Post,
    saver: Saver<RecordChange>,
    mailbox: Mailbox<WitnessInput, Changes<GroupStatus>>,
    commands: tokio::sync::mpsc::Receiver<Request>,
    manager: Arc<WitnessSync>,
    /// The ids of the promotions in the mailbox, which bounds them. The witness answers each once, in order.
    promotions: mpsc::Receiver<OrderId>,
    monitor: Monitor,
    in_force: InForce,
}

impl Environment<Witness> for WitnessEnvironment {
    type Error = anyhow::Error;

    fn poll_inputs(
        &mut self,
        witness: &mut Witness,
        cx: &mut Context<'_>,
        inputs: &mut Vec<WitnessInput>,
    ) -> anyhow::Result<()> {
        for mail in self.post.collect(self.lane, cx.waker()) {
            witness.receive(clock::now(), mail);
        }
        while let Poll::Ready(news) = self.saver.poll_news(cx) {
            inputs.push(news.context("cannot save the group records")?);
        }
        while let Poll::Ready(Some((groups, reply))) = self.commands.poll_recv(cx) {
            // The command may have given up.
            let _ = reply.send(witness.unsure_groups());
            for group in groups {
                tracing::warn!(%group, "the operator has vouched for the group");
                inputs.push(WitnessInput::Vouch(group));
            }
        }
        self.mailbox.poll(cx, inputs, || witness.take_changes(clock::now()));
        Ok(())
    }

    fn tick(&mut self, inputs: &mut Vec<WitnessInput>) {
        inputs.push(WitnessInput::WallTime(clock::wall_time()));
        inputs.push(WitnessInput::InForce(self.in_force.get()));
    }

    fn begin_turn(&mut self, now: Instant, witness: &Witness, network: &mut Network<Message>) {
        self.monitor.begin_turn(now, witness, network);
    }

    fn output(&mut self, output: WitnessOutput) {
        match output {
            WitnessOutput::Save(id, group, change) => self.saver.queue(id, group, change),
            WitnessOutput::Post(mail) => self.post.send(mail),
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

    fn before_sending(&mut self) {
        self.saver.commit();
    }
}
