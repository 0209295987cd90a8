//! `group promote` and `group resume`, the two commands that an operator gives after the loss of a
//! site.
//!
//! A promotion is planned once. The operator's flags are checked against that plan, and the order names
//! its images, so it is carried out as it was previewed or not at all.
//!
//! The witness decides whether a promotion is allowed. The manager adds checks that need its wider
//! view: it does not ask while it hears the group serving, it skips a witness that cannot hear a
//! serving copy, and it first sends the newest fences to the copies that would be promoted.

use std::collections::BTreeSet;
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, EventKind, GroupView, Loss, Promote, PromotionPlan, ResumeMode};
use twinsite_api::sync::OrderId;
use twinsite_protocol::types::ids::{GroupId, NodeId, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::witness::{Preview, Promotion, PromotionRefused};

use super::volumes::await_gateways;
use super::{await_members, inspect, lost_volumes, reason, record};
use crate::catalog::Group;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::fences;
use crate::rules::health::GroupHealth;
use crate::rules::{revisions, rollback};
use crate::state::{Moment, REPORT_TTL, State};

/// How long better images are waited for, and how long a refused promotion is retried. The witness needs a moment to notice that a survivor
/// has been switched off, and to hear from copies that have just started.
const REFUSAL_GRACE: Duration = Duration::from_secs(3);
const ASK_AGAIN: Duration = Duration::from_millis(250);

pub(crate) async fn promote(
    manager: Manager,
    name: Name,
    request: Promote,
) -> Result<GroupView, Error> {
    Ok(promote_with_loss(&manager, &name, &request).await?.0)
}

/// Also returns what was given up.
pub(super) async fn promote_with_loss(
    manager: &Manager,
    name: &Name,
    request: &Promote,
) -> Result<(GroupView, Loss), Error> {
    let site = request.site;
    let id = manager.state().wanted.founded_group(name)?.id;
    if !request.accept_data_loss {
        return Err(Error::LossNotAccepted);
    }
    let _fast_reports = manager.request_fast_reports();
    let planned = plan(manager, name, id, request).await?;
    if let Err(error) = carry_out(manager, name, id, request, &planned).await {
        record(manager, Some(name), format!("promotion at site {site} refused: {error}"));
        return Err(error);
    }
    let Planned { loss, source, preview } = planned;
    let plan = loss.plan(site);
    let lost = match loss.exposure.as_ref().filter(|_| plan.is_none_or(PromotionPlan::goes_back)) {
        Some(AtRisk { since, writes, .. }) => format!("at least {writes} write(s) since {since}"),
        None if plan.is_some_and(|plan| !plan.loses_nothing()) => "what follows".to_owned(),
        None => "no known writes".to_owned(),
    };
    let details =
        plan.map_or(String::new(), |plan| format!(": {}", plan.consequences().join("; ")));
    record(manager, Some(name), format!("promoted at site {site}, giving up {lost}{details}"));
    if plan.is_some_and(|plan| plan.older_images().next().is_some()) {
        let message = format!("the promotion took an older image{details}");
        manager.update(|state| state.record_as(EventKind::Warning, Some(name), message));
    }

    let granted = manager.now();
    let serves = |state: &State| {
        let health = GroupHealth::gathered_after(state, state.wanted.get(id)?, granted);
        health.serves_at(source).then(|| health.view())
    };
    let view = manager.wait_until(manager.command_timeout(), serves).await.ok_or_else(|| {
        Error::PromotionUnfinished { reason: reason(manager, name), group: name.clone(), site }
    })?;
    if let Some(node) = unnamed_image(&manager.state(), id, &preview) {
        let error = Error::PromotedOtherImages { group: name.clone(), node };
        manager.update(|state| state.record_as(EventKind::Warning, Some(name), error.to_string()));
        return Err(error);
    }
    await_gateways(manager).await;
    Ok((view, loss))
}

/// What a promotion would lose, even if the survivor has only just gone. With a `site`, its copies
/// first get some time to offer their images.
pub(crate) async fn preview(
    manager: &Manager,
    name: &Name,
    site: Option<Site>,
) -> Result<Loss, Error> {
    let _fast_reports = manager.request_fast_reports();
    let serves = await_verdict(manager, name, manager.now()).await;
    if let Some(site) = site.filter(|_| !serves) {
        let has_settled = |state: &State| {
            let health = GroupHealth::of(state, state.wanted.find(name)?);
            health
                .promotions()
                .iter()
                .any(|it| it.site == site && health.has_settled(it))
                .then_some(())
        };
        manager.wait_until(REFUSAL_GRACE, has_settled).await;
    }
    inspect::loss(&manager.state(), name)
}

/// Whether the group serves. A survivor that has just been switched off still seems to, so only a
/// report from after `began` counts.
pub(super) async fn await_verdict(manager: &Manager, name: &Name, began: Moment) -> bool {
    let verdict = |state: &State| match state.wanted.find(name) {
        Some(group) if GroupHealth::gathered_after(state, group, began).serves() => Some(true),
        Some(group) if GroupHealth::of(state, group).serves() => None,
        _ => Some(false),
    };
    manager.wait_until(2 * REPORT_TTL, verdict).await.unwrap_or(false)
}

/// One plan, as the operator is told it and as the witness is.
struct Planned {
    loss: Loss,
    /// The site whose images the group goes on from.
    source: Site,
    /// It names no image if there is no plan. The witness then says why, and promotes nothing.
    preview: Preview,
}

impl Planned {
    fn of(state: &State, group: &Group, request: &Promote) -> Planned {
        let mut loss = inspect::loss_of(state, group);
        loss.narrow_to(request);
        let (site, plan) = (request.site, loss.plan(request.site));
        let source = if plan.is_some_and(|it| it.takes_other_site) { site.other() } else { site };
        let images = GroupHealth::of(state, group).images(source).unwrap_or_default().to_vec();
        let preview = Preview { images, holds_hosts: plan.is_some_and(|it| it.holds_hosts) };
        Planned { loss, source, preview }
    }
}

/// Finds the plan that the request names, or else makes the one preview that stands for the operator's.
async fn plan(
    manager: &Manager,
    name: &Name,
    id: GroupId,
    request: &Promote,
) -> Result<Planned, Error> {
    let site = request.site;
    if request.plans.is_none() {
        preview(manager, name, Some(site)).await?;
    }
    let is_named = |planned: &Planned| match (&request.plans, planned.loss.plan(site)) {
        (Some(ids), Some(plan)) => ids.contains(&plan.id),
        (Some(ids), None) => ids.is_empty(),
        (None, _) => true,
    };
    let named =
        |state: &State| Some(Planned::of(state, state.wanted.get(id)?, request)).filter(is_named);
    let planned = manager.wait_until(REFUSAL_GRACE, named).await;
    planned.ok_or_else(|| Error::PlanChanged { group: name.clone(), site })
}

/// Asks the witnesses for just this plan, until one grants it or the refusal is final.
async fn carry_out(
    manager: &Manager,
    name: &Name,
    id: GroupId,
    request: &Promote,
    planned: &Planned,
) -> Result<(), Error> {
    let (site, group) = (request.site, name.clone());
    if let Some(plan) = planned.loss.plan(site) {
        let missing = plan.consents().filter(|it| !it.is_given_by(request));
        let flags = Vec::from_iter(missing.map(|it| it.to_string())).join(" ");
        if !flags.is_empty() {
            let consequences = plan.consequences().join("; ");
            return Err(Error::PromotionNotAccepted { group, site, consequences, flags });
        }
    }
    let (mut began, mut emptied) = (manager.now(), Vec::new());
    let timeline = || manager.state().config(id).map(|it| it.id.timeline);
    let before = timeline();
    loop {
        for site in BTreeSet::from([site, planned.source]) {
            await_fences(manager, name, id, site, began).await?;
        }
        let order = order(&manager.state(), name, site, planned, &emptied);
        let error = match order {
            Ok(promotion) => match ask_witnesses(manager, name, id, promotion).await? {
                Ok(()) => return Ok(()),
                Err(refusal) => Error::PromotionRefused { group: name.clone(), refusal },
            },
            Err(error) => error,
        };
        if manager.now() - began < REFUSAL_GRACE {
            tokio::time::sleep(ASK_AGAIN).await;
            continue;
        }
        // A witness that restarts between a grant and its answer gets the order again, and refuses.
        if before.zip(timeline()).is_some_and(|(before, now)| now.promotions > before.promotions) {
            return Err(Error::PromotedMeanwhile(group));
        }
        let refusal = match error {
            Error::PromotionRefused { refusal, .. } => refusal,
            Error::PlanChanged { .. } => PromotionRefused::OtherImages,
            other => return Err(other),
        };
        let loses_volumes =
            planned.loss.plan(site).is_some_and(|it| it.shards_without_image().next().is_some());
        return Err(match refusal {
            refusal if !emptied.is_empty() => Error::RefusedAfterDeletion { group, refusal },
            PromotionRefused::ShardsWithoutImage(shards) if loses_volumes => {
                emptied = lost_volumes::give_up(manager, name, &shards, site).await?;
                // The witness may not have heard from the empty copies yet.
                began = manager.now();
                continue;
            }
            PromotionRefused::OtherImages => Error::PlanChanged { group, site },
            refusal => Error::PromotionRefused { group, refusal },
        });
    }
}

/// The order for a plan, unless the hosts at `site` could not use what it promotes.
fn order(
    state: &State,
    name: &Name,
    site: Site,
    Planned { loss, source, preview }: &Planned,
    emptied: &[NodeId],
) -> Result<Promotion, Error> {
    let record = state.wanted.founded_group(name)?;
    let (health, group, plan) = (GroupHealth::of(state, record), name.clone(), loss.plan(site));
    if plan.is_some_and(PromotionPlan::needs_link) && health.waits_for_link() {
        return Err(Error::PromotionNeedsLink { group, site });
    } else if let Some(node) = health.unreached_from(site, &preview.images) {
        return Err(Error::ImageUnreached { group, site, node: state.fleet.name(node) });
    }
    // An order of version 19 cannot name the images, so the witness's last report stands in for its check.
    let names_images = state.versions.in_force.get() >= Version::TAGGED;
    let offered = health.images(*source).unwrap_or_default();
    if !names_images && !health.serves() && !preview.is_true_of(offered) {
        return Err(Error::PlanChanged { group, site });
    }
    Ok(Promotion {
        site: *source,
        known: state.config(record.id).map(|config| config.id.timeline).unwrap_or_default(),
        accept_older: preview.images.iter().any(|it| it.age.is_older()),
        emptied: emptied.to_vec(),
        preview: names_images.then(|| preview.clone()),
    })
}

/// A member of the promoted group whose shard has none of the older images that the preview named.
/// Only an order of version 19 can lead to one.
fn unnamed_image(state: &State, id: GroupId, preview: &Preview) -> Option<String> {
    let config = state.config(id).filter(|_| preview.images.iter().any(|it| it.age.is_older()))?;
    let is_replaced = |member: &&Placement| {
        let named = || preview.images.iter().filter(|it| it.placement.shard == member.shard);
        named().next().is_some() && !named().any(|it| config.has(it.placement.node))
    };
    config.members.iter().find(is_replaced).map(|it| state.fleet.name(it.node))
}

/// Waits until the nodes whose copies may be promoted have the newest layout. It holds the fences
/// that their logs may lack, and a promoted copy logs those before any write. A node that has just
/// started may reach the witness before the manager, so silent nodes are waited for too, for
/// [`REFUSAL_GRACE`].
async fn await_fences(
    manager: &Manager,
    name: &Name,
    id: GroupId,
    site: Site,
    began: Moment,
) -> Result<(), Error> {
    let mut has_unsaved = false;
    manager.update(|state| has_unsaved = state.send_unsaved_fences(id));
    let orders = |state: &State| {
        let Some(group) = state.wanted.get(id) else { return Some(Vec::new()) };
        let has_fences =
            has_unsaved || group.volumes.iter().any(|volume| !volume.fence.is_default());
        let plans = GroupHealth::of(state, group).promotions();
        let supplies_an_image = |node| {
            let mut images = plans.iter().filter(|it| it.site == site).flat_map(|it| it.images());
            images.any(|image| image.node == state.fleet.name(node))
        };
        let placements = group
            .holders()
            .filter(|placement| placement.site == site || supplies_an_image(placement.node));
        let placements = placements.filter(|_| has_fences);
        let versions = placements
            .map(|placement| (placement.node, state.orders.version_about(placement.node, id)));
        // No layout is sent from a restored record until a node has reported its own.
        let is_unsent = has_fences && group.is_restored();
        (!is_unsent && !fences::is_unsaved(state, group)).then(|| Vec::from_iter(versions))
    };
    let unheard = || Error::FencesUnheard { group: name.clone(), site };
    let orders =
        manager.wait_until(manager.command_timeout() / 2, orders).await.ok_or_else(unheard)?;
    let applied = |state: &State| {
        let behind =
            orders.iter().filter(|(node, due)| state.reports.version_applied_by(*node) < *due);
        let behind = Vec::from_iter(behind.map(|(node, _)| *node));
        let are_down = behind.len() < orders.len()
            && state.now - began >= REFUSAL_GRACE
            && !behind.iter().any(|node| state.reports.hears(*node, state.now));
        (behind.is_empty() || are_down).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, applied).await.ok_or_else(unheard)
}

/// Asks the witnesses that know the group, best placed first. A witness that the copies have
/// abandoned for a standby is unaware of that and finds no image or other ones, so after such a
/// refusal the next witness is asked.
async fn ask_witnesses(
    manager: &Manager,
    name: &Name,
    group: GroupId,
    promotion: Promotion,
) -> Result<Result<(), PromotionRefused>, Error> {
    // The witness may be a standby that cannot hear the survivor, so check the manager's own
    // reports first.
    let server = |state: &State| GroupHealth::of(state, state.wanted.get(group)?).server();
    if let Some(node) = server(&manager.state()) {
        return Ok(Err(PromotionRefused::CurrentCopyReachable(node)));
    }
    let heard = |state: &State| {
        let heard = state.reports.witnesses_by_rank(group, state.now).into_iter();
        let knowing = heard.enumerate().filter(|(rank, (_, known))| *rank == 0 || known.is_some());
        Some(knowing.map(|(_, (id, _))| id).collect::<Vec<_>>()).filter(|ids| !ids.is_empty())
    };
    let witnesses = manager.wait_until(manager.command_timeout() / 2, heard).await;
    let mut refusal = PromotionRefused::NoImage;
    for witness in witnesses.ok_or_else(|| Error::NoWitness(name.clone()))? {
        if let Some(node) = server_unheard_by(&manager.state(), witness, group) {
            if refusal == PromotionRefused::NoImage {
                refusal = PromotionRefused::CurrentCopyReachable(node);
            }
            continue;
        }
        match ask_witness(manager, name, witness, group, promotion.clone()).await? {
            Err(PromotionRefused::NoImage) => {}
            Err(
                other @ (PromotionRefused::OtherImages
                | PromotionRefused::OlderImages(_)
                | PromotionRefused::ShardsWithoutImage(_)),
            ) => {
                if !matches!(refusal, PromotionRefused::ShardsWithoutImage(_)) {
                    refusal = other;
                }
            }
            answer => return Ok(answer),
        }
    }
    Ok(Err(refusal))
}

/// Returns a serving copy that `witness` does not hear. One shard may serve while its group is
/// unavailable. That witness could not stop the copy, so after its promotion both sites would take
/// writes.
fn server_unheard_by(state: &State, witness: WitnessId, group: GroupId) -> Option<NodeId> {
    let witnesses = state.reports.witnesses_by_rank(group, state.now);
    let status = witnesses.into_iter().find(|(id, _)| *id == witness).and_then(|(_, it)| it);
    GroupHealth::of(state, state.wanted.get(group)?).server_unheard_by(status)
}

async fn ask_witness(
    manager: &Manager,
    name: &Name,
    witness: WitnessId,
    group: GroupId,
    promotion: Promotion,
) -> Result<Result<(), PromotionRefused>, Error> {
    manager.begin_change().await?;
    let (mut begun, order_id) = (false, OrderId(rand::random()));
    manager
        .update(|state| begun = state.orders.begin_promotion(witness, group, order_id, promotion));
    if !begun {
        return Err(Error::PromotionUnderWay(name.clone()));
    }
    let answer =
        manager.wait_until(manager.command_timeout(), |state| state.orders.promotion_answer(group));
    let answer = answer.await;
    manager.update(|state| state.orders.end_promotion(group));
    answer.ok_or_else(|| Error::PromotionUnanswered(name.clone()))
}

/// Lets a held site's hosts use the group again. This acknowledges the site's losses so far, so the
/// next lost arbitration holds it again.
pub(crate) async fn resume(manager: Manager, name: Name, site: Site) -> Result<GroupView, Error> {
    let _fast_reports = manager.request_fast_reports();
    await_members(&manager, &name).await;
    let planned = name.clone();
    let acknowledge = move |state: &State| {
        let mut group = revisions::next(state, state.wanted.founded_group(&planned)?)?;
        let was_held = state.config(group.id).is_some_and(|it| it.order_lost_at != [0; 2]);
        if group.options.resume == ResumeMode::Auto && !was_held {
            return Err(Error::ResumesByItself(planned));
        }
        if let Some(last_known) = state.last_known_states.get(&group.id) {
            group.acknowledged[site.index()] = last_known.config.losses[site.index()];
        }
        let (id, revision) = (group.id, group.revision);
        Ok((vec![group.into()], (id, revision)))
    };
    let (id, revision) = manager.edit(acknowledge).await?;
    record(&manager, Some(&name), format!("resumed at site {site}"));

    match manager.wait_until(manager.command_timeout(), |it| has_heard(it, id, revision)).await {
        Some(()) => inspect::group(&manager.state(), &name),
        None => Err(Error::ResumeUnheard(name)),
    }
}

/// After a rollback, waits until the hosts that it lets in can use the group.
pub(super) async fn await_end_of_hold(manager: &Manager, id: GroupId) {
    let has_ended = |state: &State| {
        let group = state.wanted.get(id)?;
        if state.config(id).is_none_or(|it| it.order_lost_at == [0; 2]) {
            return Some(());
        }
        rollback::end_hold(state, group)
            .map_or_else(|| has_heard(state, id, group.revision), |_| None)
    };
    manager.wait_until(manager.command_timeout(), has_ended).await;
}

/// Whether every copy within reach has a layout of at least `revision`.
fn has_heard(state: &State, id: GroupId, revision: u64) -> Option<()> {
    let copies = state.reports.copies(state.wanted.get(id)?);
    let in_reach = copies.filter(|copy| copy.is_fresh(state.now));
    let oldest = in_reach.map(|copy| copy.status.layout_revision).min()?;
    (oldest >= revision).then_some(())
}
