//! `group promote` and `group resume`, the two commands that an operator gives after the loss of a
//! site.
//!
//! The witness decides whether a promotion is allowed. The manager adds checks that need its wider
//! view: it does not ask while it hears the group serving, it skips a witness that cannot hear a
//! serving copy, and it first sends the newest fences to the copies that would be promoted.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{AtRisk, EventKind, GroupView, Loss, Promote, PromotionPlan, ResumeMode};
use twinsite_api::sync::OrderId;
use twinsite_protocol::types::ids::{GroupId, NodeId, Site, WitnessId};
use twinsite_protocol::witness::{Promotion, PromotionRefused};

use super::volumes::await_gateways;
use super::{await_members, inspect, lost_volumes, reason, record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::fences;
use crate::rules::health::GroupHealth;
use crate::rules::revisions;
use crate::state::{Moment, State};

/// How long a refused promotion is retried. The witness needs a moment to notice that a survivor
/// has been switched off, and to hear from copies that have just started.
const REFUSAL_GRACE: Duration = Duration::from_secs(3);
const ASK_AGAIN: Duration = Duration::from_millis(250);

pub(crate) async fn promote(
    manager: Manager,
    name: Name,
    request: Promote,
) -> Result<GroupView, Error> {
    Ok(promote_with_loss(&manager, &name, request).await?.0)
}

/// Also returns what was given up.
pub(super) async fn promote_with_loss(
    manager: &Manager,
    name: &Name,
    request: Promote,
) -> Result<(GroupView, Loss), Error> {
    let site = request.site;
    let id = manager.state().wanted.founded_group(name)?.id;
    if !request.accept_data_loss {
        return Err(Error::LossNotAccepted);
    }
    let _fast_reports = manager.request_fast_reports();
    let loss = request_promotion(manager, name, id, request).await?;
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
        health.serves_at(source(&loss, site)).then(|| health.view())
    };
    let view = manager.wait_until(manager.command_timeout(), serves).await.ok_or_else(|| {
        Error::PromotionUnfinished { reason: reason(manager, name), group: name.clone(), site }
    })?;
    await_gateways(manager).await;
    Ok((view, loss))
}

/// The site whose images a promotion of `site` goes on from.
fn source(loss: &Loss, site: Site) -> Site {
    if loss.plan(site).is_some_and(|it| it.takes_other_site) { site.other() } else { site }
}

/// Asks the witnesses for the promotion until one grants it or the refusal is final. Returns the
/// data loss, as it was known just before the grant.
///
/// `accept_older_image` and `give_up_lost_volumes` take effect only after [`REFUSAL_GRACE`], so
/// that every witness has had time to hear of better images.
async fn request_promotion(
    manager: &Manager,
    name: &Name,
    group: GroupId,
    request: Promote,
) -> Result<Loss, Error> {
    let site = request.site;
    let (mut began, mut accept_older, mut emptied) = (manager.now(), false, Vec::new());
    let promotions = || manager.state().config(group).map(|it| it.id.timeline.promotions);
    let promotions_before = promotions();
    loop {
        await_fences(manager, name, group, site, began).await?;
        let mut loss = inspect::loss(&manager.state(), name)?;
        // The other site's images are asked for only once the witness has refused this site's.
        let mut asked = loss.clone();
        let keep_newest_images = request.keep_newest_images || !accept_older;
        asked.narrow_to(Promote { keep_newest_images, ..request });
        loss.narrow_to(request);
        let source = source(&asked, site);
        if source != site {
            await_fences(manager, name, group, source, began).await?;
        }
        let known =
            manager.state().config(group).map(|config| config.id.timeline).unwrap_or_default();
        let promotion = Promotion { site: source, known, accept_older, emptied: emptied.clone() };
        let answer =
            match loss.plan(site).filter(|it| would_wait_for_link(&manager.state(), group, it)) {
                Some(_) => Err(None),
                None => ask_witnesses(manager, name, group, promotion).await?.map_err(Some),
            };
        let Err(refusal) = answer else { return Ok(asked) };
        if manager.now() - began < REFUSAL_GRACE {
            tokio::time::sleep(ASK_AGAIN).await;
            continue;
        }
        // A witness that restarts between a grant and its answer gets the order again, and refuses.
        if promotions_before.is_some_and(|before| promotions() > Some(before)) {
            return Err(Error::PromotedMeanwhile(name.clone()));
        }
        let (plan, group) = (loss.plan(site), name.clone());
        let consequences = plan.map(|plan| plan.consequences().join("; "));
        let takes_older = matches!(refusal, Some(PromotionRefused::OlderImages(_)))
            || plan.is_some_and(PromotionPlan::needs_consent);
        let error = match (refusal, consequences) {
            (None, _) => Error::PromotionNeedsLink { group, site },
            (Some(PromotionRefused::ShardsWithoutImage(shards)), Some(consequences))
                if emptied.is_empty() =>
            {
                if !request.give_up_lost_volumes {
                    Error::LostVolumesNotGivenUp { group, consequences }
                } else if takes_older && !request.accept_older_image {
                    Error::OlderImageNotAccepted { group, site, consequences }
                } else {
                    emptied = lost_volumes::give_up(manager, name, &shards, site).await?;
                    // The witness may not have heard from the empty copies yet.
                    (began, accept_older) = (manager.now(), request.accept_older_image);
                    continue;
                }
            }
            (Some(PromotionRefused::OlderImages(_)), _)
                if request.accept_older_image && !accept_older =>
            {
                accept_older = true;
                continue;
            }
            (Some(refusal), _) if !emptied.is_empty() => {
                Error::RefusedAfterDeletion { group, refusal }
            }
            (Some(refusal @ PromotionRefused::OlderImages(_)), consequences) => {
                let consequences = consequences.unwrap_or_else(|| refusal.to_string());
                Error::OlderImageNotAccepted { group, site, consequences }
            }
            (Some(refusal), _) => Error::PromotionRefused { group, refusal },
        };
        record(manager, Some(name), format!("promotion at site {site} refused: {error}"));
        return Err(error);
    }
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

/// Whether the promoted group would need both sites while they are cut apart, and so still not serve.
fn would_wait_for_link(state: &State, group: GroupId, plan: &PromotionPlan) -> bool {
    let waits_for_link = |group| GroupHealth::of(state, group).waits_for_link();
    plan.needs_link() && state.wanted.get(group).is_some_and(waits_for_link)
}

/// Asks the witnesses that know the group, best placed first. A witness that the copies have
/// abandoned for a standby is unaware of that and finds no image or an older one, so after such a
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
                older
                @ (PromotionRefused::OlderImages(_) | PromotionRefused::ShardsWithoutImage(_)),
            ) => {
                if !matches!(refusal, PromotionRefused::OlderImages(_)) {
                    refusal = older;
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
        if group.options.resume == ResumeMode::Auto {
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

    let heard = |state: &State| {
        let copies = state.reports.copies(state.wanted.get(id)?);
        let in_reach = copies.filter(|copy| copy.is_fresh(state.now));
        let oldest = in_reach.map(|copy| copy.status.layout_revision).min()?;
        (oldest >= revision).then_some(())
    };
    match manager.wait_until(manager.command_timeout(), heard).await {
        Some(()) => inspect::group(&manager.state(), &name),
        None => Err(Error::ResumeUnheard(name)),
    }
}
