//! Faults that may stop a group, but must never make it give a wrong answer.

use twinsite_protocol::types::ids::{NodeId, Peer, Site, WitnessId};

use super::{Action, Disk, Outage, WITNESS, Writer};
use crate::agenda::ms;
use crate::rng::Rng;
use crate::scenario::Scenario;
use crate::topology::site_of;
use crate::world::{Death, Obstacle};

/// The second histories of the counterexamples in `journal/two-faults.md`, and their neighbours.
pub(crate) fn counterexample(rng: &mut Rng) -> Scenario {
    let scripts: [fn(&mut Rng) -> Scenario; 17] = [
        witness_forgets_a_survivor,
        witness_forgets_a_split,
        site_returns_with_an_old_disk,
        witness_returns_after_a_standby,
        witness_returns_to_a_split,
        omitted_member_meets_an_old_disk,
        omitted_member_is_left_alone,
        removed_site_meets_an_old_disk,
        view_is_opened_unheard,
        member_is_suspected_while_it_serves,
        omitted_copy_is_promoted,
        resyncing_member_is_promoted,
        each_site_reaches_one_witness,
        one_site_returns_without_its_last_writes,
        survivor_forgets_the_standby,
        survivor_is_rolled_back,
        survivor_is_rolled_back,
    ];
    rng.one_of(&scripts)(rng)
}

/// Counterexample A. Few members are left, then the witness is rolled back and the others return.
fn witness_forgets_a_survivor(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    script.act(Action::Capture);
    let (survivor, mut outages) = (script.any_node(), Vec::new());
    let gap = script.rng.one_of(&[0, 0, 2000]);
    for node in script.topology.nodes().filter(|node| *node != survivor) {
        outages.push(script.lose(Peer::Node(node)));
        script.wait(0..=gap);
    }
    script.wait(2000..=4000);
    script.lose(Peer::Node(survivor));
    script.replace_witness_disk(Disk::Old);
    script.end_each(outages);
    script.wait(4000..=6000);
    script.finish()
}

/// One site is cut off and loses. The witness is then rolled back, and reaches only that site.
fn witness_forgets_a_split(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let loser = script.any_site();
    script.act(Action::Capture);
    script.begin(Outage::LinkCut);
    let cut = script.begin(Outage::WitnessCut(loser));
    script.wait(1000..=4000);
    script.begin(Outage::WitnessCut(loser.other()));
    script.replace_witness_disk(Disk::Old);
    script.end(cut);
    script.wait(4000..=6000);
    script.finish()
}

/// Counterexamples B and C. The group goes on without the witness, and perhaps without a node. Then
/// the witness returns to that node's site alone, where one disk has been rolled back.
fn site_returns_with_an_old_disk(rng: &mut Rng) -> Scenario {
    let (shards, copies) = rng.one_of(&[(1, 1), (1, 2), (1, 2), (2, 2)]);
    let mut script = Writer::new(rng, shards, copies);
    let site = script.any_site();
    let mut nodes = script.nodes_of(0, site);
    let old = nodes.swap_remove(script.rng.within(0..=nodes.len() - 1));
    let mut outages = vec![script.lose(WITNESS)];
    script.wait_any_time();
    script.act(Action::Capture);
    outages.extend(nodes.pop().map(|node| script.lose(Peer::Node(node))));
    script.wait(2000..=4000);
    if script.rng.chance(0.5) {
        script.cut_power(site.other());
        outages.extend(script.cut_power(site));
    } else {
        script.begin(Outage::LinkCut);
        script.begin(Outage::WitnessCut(site.other()));
        outages.push(script.stop(Peer::Node(old)));
    }
    script.act(Action::ReplaceSpareDisk(old, Disk::Old));
    script.wait(10..=1000);
    script.end_each(outages);
    script.wait(4000..=6000);
    script.finish()
}

/// Counterexample C with a standby. A node falls silent just before the others turn to the standby,
/// which still has a connection to it. The first witness then returns to that node's site alone.
fn witness_returns_after_a_standby(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    script.topology.witnesses = 2;
    let site = script.any_site();
    let mut nodes = script.nodes_of(0, site);
    let old = nodes.swap_remove(script.rng.within(0..=1));
    let mut outages = vec![script.begin(Outage::Isolated(WITNESS))];
    script.wait(300..=850);
    script.act(Action::Capture);
    outages.push(script.begin(Outage::Isolated(Peer::Node(nodes[0]))));
    script.wait(2500..=4000);
    script.cut_power(site.other());
    script.stop(Peer::Witness(WitnessId(1)));
    outages.push(script.stop(Peer::Node(old)));
    script.act(Action::ReplaceSpareDisk(old, Disk::Old));
    script.wait(10..=1000);
    script.end_each(outages);
    script.wait(4000..=6000);
    script.finish()
}

/// The link is cut while the members have no witness, and the witness returns to one site.
fn witness_returns_to_a_split(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let cuts = Site::BOTH.map(|site| script.begin(Outage::WitnessCut(site)));
    script.wait(500..=3000);
    script.begin(Outage::LinkCut);
    script.wait(0..=4000);
    let cut = script.rng.one_of(&cuts);
    script.end(cut);
    script.wait(3000..=5000);
    script.finish()
}

/// A member is cut off with the witness, or after it, and keeps running. It and the witness then return
/// to nobody but its sibling, whose disk has been rolled back to before the cut.
fn omitted_member_meets_an_old_disk(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let site = script.any_site();
    let [omitted, old] = script.shuffled(script.nodes_of(0, site));
    let witness = match script.rng.chance(0.5) {
        true => script.lose_witness_until_noticed(),
        false => script.begin(Outage::Isolated(WITNESS)),
    };
    let cut = script.begin(Outage::Isolated(Peer::Node(omitted)));
    script.act(Action::Capture);
    script.wait(2500..=4000);
    script.cut_power(site.other());
    let outage = script.stop(Peer::Node(old));
    script.act(Action::ReplaceSpareDisk(old, Disk::Old));
    script.wait(10..=1000);
    script.end_each(vec![witness, cut, outage]);
    script.wait(4000..=6000);
    script.finish()
}

/// An omitted member and the witness return, and the other members of its shard are lost. A second
/// shard gives the witness enough members to go on with.
fn omitted_member_is_left_alone(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 2, 2);
    let [omitted, others @ ..] = script.four_members();
    let witness = script.lose_witness_until_noticed();
    let cut = script.begin(Outage::Isolated(Peer::Node(omitted)));
    script.wait(2500..=4000);
    others.into_iter().for_each(|node| _ = script.lose(Peer::Node(node)));
    script.wait(0..=1000);
    script.end_each(vec![witness, cut]);
    script.wait(4000..=6000);
    script.finish()
}

/// A site is removed while its logs let three members commit. With the witness away, it then meets one
/// of the survivors, whose disk has been rolled back to before the removal.
fn removed_site_meets_an_old_disk(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let loser = script.any_site();
    let [old, other] = script.shuffled(script.nodes_of(0, loser.other()));
    script.begin(Outage::WitnessCut(loser));
    script.wait(1300..=2000);
    let cut = script.begin(Outage::LinkCut);
    script.act(Action::Capture);
    script.wait(2500..=4000);
    script.lose(WITNESS);
    script.stop(Peer::Node(other));
    let outage = script.stop(Peer::Node(old));
    script.act(Action::ReplaceSpareDisk(old, Disk::Old));
    script.wait(10..=1000);
    script.end_each(vec![cut, outage]);
    script.wait(4000..=6000);
    script.finish()
}

/// A member that hears the others, but is not heard, opens a view that only it enters. The others then
/// open one that omits it, and it returns.
fn view_is_opened_unheard(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let [opener, others @ ..] = script.four_members();
    script.lose_witness_until_noticed();
    let cuts = others.map(|to| script.begin(Outage::OneWayCut(Peer::Node(opener), Peer::Node(to))));
    script.act(Action::Reset(others[0], others[1]));
    script.wait(2000..=3000);
    script.end_each(cuts.into());
    script.wait(2000..=3000);
    script.finish()
}

/// A member restarts and waits to be confirmed. One peer never hears that it was, so it suspects the
/// member just after giving it a lease. The member is cut off before it hears that the view has ended.
fn member_is_suspected_while_it_serves(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let [member, others @ ..] = script.four_members().map(Peer::Node);
    let [suspecting, late, _] = others;
    script.lose_witness_until_noticed();
    let stopped = script.now;
    let outage = script.stop(member);
    let delay = script.begin(Outage::PairCut(member, late));
    script.wait(1..=50);
    script.end(outage);
    script.now = stopped;
    script.wait(650..=800);
    script.begin(Outage::OneWayCut(member, suspecting));
    script.end(delay);
    script.now = stopped;
    script.wait(850..=950);
    others.into_iter().for_each(|other| _ = script.begin(Outage::PairCut(member, other)));
    script.wait(2000..=3000);
    script.finish()
}

/// A node is omitted just before the witness removes its site. The other site is then lost, and
/// the operator promotes that node.
fn omitted_copy_is_promoted(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let site = script.any_site();
    let [omitted, sibling] = script.shuffled(script.nodes_of(0, site)).map(Peer::Node);
    script.begin(Outage::PairCut(sibling, WITNESS));
    script.wait(1500..=2500);
    let outage = script.stop(omitted);
    script.wait(2500..=3000);
    script.stop(sibling);
    script.cut_power(site.other());
    script.end(outage);
    script.wait(2000..=3000);
    script.act(Action::Promote(site));
    script.wait(3000..=4000);
    script.finish()
}

/// A member that was omitted has begun to resync when both sites lose power. It returns alone, with
/// the witness, and the operator promotes it.
fn resyncing_member_is_promoted(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let site = script.any_site();
    let [resyncing, _] = script.shuffled(script.nodes_of(0, site)).map(Peer::Node);
    let nodes = script.topology.nodes();
    let witness = script.lose_witness_until_noticed();
    nodes.for_each(|node| script.act(Action::PauseResync(node, true)));
    let outage = script.stop(resyncing);
    script.wait(2500..=3000);
    script.end(outage);
    script.wait(2000..=3000);
    Site::BOTH.into_iter().for_each(|site| _ = script.cut_power(site));
    script.wait(10..=500);
    script.end_each(vec![witness, Outage::Stopped(resyncing, Death::PowerLoss)]);
    script.wait(2000..=3000);
    script.act(Action::PromoteRegardless(site));
    script.wait(3000..=4000);
    script.end_each(script.open.clone());
    script.wait(2000..=2000);
    script.topology.nodes().for_each(|node| script.act(Action::PauseResync(node, false)));
    script.finish()
}

/// One partition leaves the first witness with one site, and the standby with the other.
fn each_site_reaches_one_witness(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 1);
    script.topology.witnesses = 2;
    let site = script.any_site();
    for (site, witness) in [(site, Peer::Witness(WitnessId(1))), (site.other(), WITNESS)] {
        script.begin(Outage::PairCut(Peer::Node(script.nodes_of(0, site)[0]), witness));
    }
    script.begin(Outage::LinkCut);
    script.wait(7000..=8000);
    script.finish()
}

/// A survivor goes back to before it turned to the standby, which alone has saved its last writes.
fn survivor_forgets_the_standby(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 1);
    script.topology.witnesses = 2;
    let site = script.layout.prefer;
    let survivor = script.nodes_of(0, site)[0];
    script.begin(Outage::LinkCut);
    script.wait(3000..=3500);
    let witness = script.stop(WITNESS);
    script.wait(50..=500);
    script.act(Action::Capture);
    script.wait(2000..=3000);
    let node = script.stop(Peer::Node(survivor));
    script.act(Action::RollBack(survivor));
    script.stop(Peer::Witness(WitnessId(1)));
    script.wait(10..=1000);
    script.end_each(vec![witness, node]);
    script.wait(4000..=5000);
    script.end_each(script.open.clone());
    for _ in 0..2 {
        script.wait(4000..=4000);
        script.act(Action::Promote(site));
    }
    script.finish()
}

/// Every disk of a survivor goes back, by as little as one batch. Its last writes may have rested on a
/// standby or on the stale copy, and that may be out of reach when it starts again.
fn survivor_is_rolled_back(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 1, 2]);
    let mut script = Writer::new(rng, 1, copies);
    script.topology.witnesses = script.rng.one_of(&[1, 1, 2]);
    let site = script.layout.prefer;
    let survivors = script.nodes_of(0, site);
    survivors.iter().for_each(|node| script.act(Action::PauseResync(*node, true)));
    let cut = script.begin(Outage::LinkCut);
    script.wait(3000..=3500);
    let mut steps = vec![0, 1];
    let mut outages = Vec::new();
    while !steps.is_empty() && script.rng.chance(0.8) {
        match steps.swap_remove(script.rng.within(0..=steps.len() - 1)) {
            0 => script.end(cut),
            _ => outages.push(script.lose(WITNESS)),
        }
        script.wait(500..=2500);
    }
    script.act(Action::Capture);
    script.now += script.rng.spread(ms(1)..=ms(3000));
    outages.extend(survivors.iter().map(|node| script.stop(Peer::Node(*node))).collect::<Vec<_>>());
    survivors.iter().for_each(|node| script.act(Action::RollBack(*node)));
    if script.rng.chance(0.6) {
        script.begin(Outage::LinkCut);
    }
    if script.topology.witnesses == 2 && script.rng.chance(0.6) {
        script.stop(Peer::Witness(WitnessId(1)));
    }
    script.wait(10..=1000);
    script.end_each(outages);
    script.wait(3000..=5000);
    script.end_each(script.open.clone());
    let promoted = script.any_site();
    for _ in 0..2 {
        script.wait(4000..=4000);
        survivors.iter().for_each(|node| script.act(Action::PauseResync(*node, false)));
        script.act(Action::Promote(promoted));
    }
    script.finish()
}

/// Both sites lose power, and every disk of the one that returns first has lost its last moments.
fn one_site_returns_without_its_last_writes(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let site = script.any_site();
    script.act(Action::Capture);
    script.wait(1..=500);
    let outages = script.cut_power(site);
    script.cut_power(site.other());
    script.nodes_of(0, site).into_iter().for_each(|node| script.act(Action::RollBack(node)));
    script.wait(10..=1000);
    script.end_each(outages);
    script.wait(4000..=6000);
    script.finish()
}

/// A node's clock stands still for seconds. Either no witness can remove it, or it is removed and does
/// not hear of that.
pub(crate) fn stopped_clock(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 1);
    let site = script.any_site();
    let node = Peer::Node(script.nodes_of(0, site)[0]);
    let is_removed = script.rng.chance(0.5);
    if !is_removed {
        script.lose(WITNESS);
    }
    let length = script.rng.within(ms(2000)..=ms(5000));
    let outage = script.begin(Outage::ClockStopped(node));
    if is_removed {
        script.begin(Outage::LinkCut);
        script.begin(Outage::WitnessCut(site));
    }
    script.now += length;
    script.end(outage);
    script.wait(1000..=2000);
    script.stop(node);
    script.finish()
}

/// A site is left behind while its nodes' clocks stand still. It never hears the survivor again, and is
/// promoted.
pub(crate) fn stopped_site_is_promoted(rng: &mut Rng) -> Scenario {
    let (shards, copies) = rng.one_of(&[(1, 1), (1, 1), (1, 2), (2, 1)]);
    let mut script = Writer::new(rng, shards, copies);
    let site = script.any_site();
    let length = script.rng.within(ms(1500)..=ms(4000));
    let nodes = Vec::from_iter((0..shards as u16).flat_map(|it| script.nodes_of(it, site)));
    let witness_cut = script.begin(Outage::WitnessCut(site));
    script.begin(Outage::LinkCut);
    let stop = |node: &NodeId| Outage::ClockStopped(Peer::Node(*node));
    let stops = nodes.iter().map(|node| script.begin(stop(node))).collect();
    script.now += length;
    script.end_each(stops);
    script.wait(300..=1500);
    script.cut_power(site.other());
    script.end(witness_cut);
    script.wait(1500..=2500);
    script.act(Action::Promote(site));
    script.wait(2000..=3000);
    script.finish()
}

/// Writes are held up on their way to the sequencer, and their gateway fails them while every other
/// clock stands still.
pub(crate) fn writes_outlive_their_errors(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 1, 2]);
    let mut script = Writer::new(rng, 1, copies);
    for _ in 0..4 {
        let site = script.any_site();
        let peers = Vec::from_iter(script.topology.peers());
        let is_running = |it: &Peer| matches!(it, Peer::Gateway(_)) && site_of(*it) == Some(site);
        let at_gateway = script.rng.chance(0.5);
        let is_held = |from: Peer, to: Peer| match (from, to) {
            (Peer::Gateway(_), Peer::Node(_)) => at_gateway && is_running(&from),
            (Peer::Node(_), Peer::Node(_)) => {
                !at_gateway && site_of(from) == Some(site) && site_of(to) != Some(site)
            }
            _ => false,
        };
        let pairs = peers.iter().flat_map(|from| peers.iter().map(|to| (*from, *to)));
        let held = pairs.filter(|(from, to)| is_held(*from, *to));
        let held = held
            .map(|(from, to)| script.begin(Outage::BadPath(from, to, Obstacle::StuckDataChannel)))
            .collect();
        script.wait(100..=1000);
        let length = script.rng.within(ms(2000)..=ms(3000));
        let stopped = peers.iter().filter(|it| !is_running(it));
        let stops = stopped.map(|it| script.begin(Outage::ClockStopped(*it))).collect();
        script.now += length;
        script.end_each(stops);
        script.wait(0..=20);
        script.end_each(held);
        script.wait(1500..=2500);
    }
    script.finish()
}

/// The scripts in which disks go back together.
pub(crate) fn rollback(rng: &mut Rng) -> Scenario {
    let scripts: [fn(&mut Rng) -> Scenario; 2] =
        [survivor_and_witness_forget_a_split, site_is_promoted_without_its_last_writes];
    rng.one_of(&scripts)(rng)
}

/// The losing site never hears of the split, so only the manager still knows of it.
fn survivor_and_witness_forget_a_split(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 1, 2]);
    let mut script = Writer::new(rng, 1, copies);
    let loser = script.any_site();
    script.act(Action::Capture);
    script.wait(1..=500);
    let mut outages = vec![script.begin(Outage::LinkCut), script.begin(Outage::WitnessCut(loser))];
    script.wait(2500..=4000);
    outages.extend(script.cut_power(loser.other()));
    for node in script.nodes_of(0, loser.other()) {
        let action = script.rng.one_of(&[Action::RollBack, Action::RollBack, Action::Wipe]);
        script.act(action(node));
    }
    let disk = script.rng.one_of(&[Disk::Old, Disk::Empty]);
    outages.push(script.stop(WITNESS));
    script.act(Action::ReplaceWitnessDisk(disk));
    while !outages.is_empty() {
        let outage = outages.swap_remove(script.rng.within(0..=outages.len() - 1));
        script.end(outage);
        script.wait(0..=300);
    }
    script.wait(4000..=5000);
    Scenario { recalls: true, ..script.finish() }
}

/// Both sites lose power, and the one that is promoted has lost its last moments. The other has them.
fn site_is_promoted_without_its_last_writes(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 2]);
    let mut script = Writer::new(rng, 1, copies);
    let site = script.any_site();
    script.act(Action::Capture);
    script.now += script.rng.spread(ms(20)..=ms(3000));
    let outages = script.cut_power(site);
    script.cut_power(site.other());
    script.nodes_of(0, site).into_iter().for_each(|node| script.act(Action::RollBack(node)));
    script.wait(10..=1000);
    script.end_each(outages);
    script.wait(2000..=3000);
    script.act(Action::Promote(site));
    script.wait(2000..=3000);
    script.finish()
}

/// With two copies a site, the witness comes and goes among other faults, and one disk is replaced.
pub(crate) fn witness_outages(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let steps = script.rng.within(5..=16);
    let harm_at = script.rng.within(1..=steps);
    let capture_at = script.rng.within(0..=harm_at - 1);
    let mut witness = None;
    for step in 0..steps {
        if step == capture_at {
            script.act(Action::Capture);
        }
        if step == harm_at {
            script.replace_any_disk();
        }
        if step == 0 || script.rng.chance(0.25) {
            match witness.take() {
                Some(outage) => script.end(outage),
                None => witness = Some(script.lose(WITNESS)),
            }
        } else {
            script.begin_or_end_any_outage();
        }
        script.wait_any_time();
    }
    script.finish()
}

/// Each site loses a different shard, at once or apart. More is lost after that, and the operator
/// promotes what is left.
pub(crate) fn crossed_shards(rng: &mut Rng) -> Scenario {
    if rng.chance(0.1) {
        return promotion_over_a_running_shard(rng);
    }
    let copies = rng.one_of(&[1, 1, 1, 2]);
    let mut script = Writer::new(rng, 2, copies);
    let site = script.any_site();
    script.lose_shard(0, site);
    script.wait_any_time();
    script.lose_shard(1, site.other());
    script.wait(0..=3000);
    for _ in 0..script.rng.within(1..=6) {
        match script.rng.within(0..=9) {
            0..2 => {
                script.begin(Outage::LinkCut);
                script.wait(1000..=4000);
                script.end(Outage::LinkCut);
            }
            2 => script.lose_shard(0, site.other()),
            3..5 => {
                let site = script.any_site();
                script.act(Action::Promote(site));
                script.wait(0..=2000);
            }
            _ => script.begin_or_end_any_outage(),
        }
        script.wait_any_time();
    }
    script.finish()
}

/// The only current copy of a shard reaches nothing but the other shard and its gateway. The
/// operator promotes the other site, which must stop that copy.
fn promotion_over_a_running_shard(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 2, 1);
    let site = script.any_site();
    let [running, stale, lost] = [(0, site), (0, site.other()), (1, site)]
        .map(|(shard, site)| Peer::Node(script.nodes_of(shard, site)[0]));
    let outage = script.stop(stale);
    script.stop(lost);
    script.wait(2500..=3000);
    script.begin(Outage::PairCut(running, stale));
    script.begin(Outage::PairCut(running, WITNESS));
    script.end(outage);
    script.wait(2000..=3000);
    script.act(Action::PromoteRegardless(site.other()));
    script.wait(3000..=4000);
    script.finish()
}

impl Writer<'_> {
    /// The members of the first shard, in a random order.
    fn four_members(&mut self) -> [NodeId; 4] {
        self.shuffled(Site::BOTH.map(|site| self.nodes_of(0, site)).concat())
    }

    fn shuffled<const N: usize>(&mut self, mut nodes: Vec<NodeId>) -> [NodeId; N] {
        std::array::from_fn(|_| nodes.swap_remove(self.rng.within(0..=nodes.len() - 1)))
    }

    /// Waits for a few messages, for about a lease, or until everything has settled.
    fn wait_any_time(&mut self) {
        match self.rng.within(0..=2) {
            0 => self.now += self.rng.spread(ms(1) / 10..=ms(100)),
            1 => self.wait(600..=1600),
            _ => self.wait(1600..=4000),
        }
    }

    /// The more outages there are, the likelier it is that one ends.
    fn begin_or_end_any_outage(&mut self) {
        if self.rng.within(0..=2) < self.open.len().min(2) {
            let outage = self.rng.one_of(&self.open);
            return self.end(outage);
        }
        let (node, other, site) =
            (Peer::Node(self.any_node()), Peer::Node(self.any_node()), self.any_site());
        match self.rng.within(0..=11) {
            0 => _ = self.begin(Outage::LinkCut),
            1 => _ = self.begin(Outage::WitnessCut(site)),
            2 => _ = self.begin(Outage::PairCut(node, WITNESS)),
            3..5 if node != other => _ = self.begin(Outage::PairCut(node, other)),
            5 => {
                // One site loses power and returns. The other may lose it too, and stay off.
                let outages = self.cut_power(site);
                if self.rng.chance(0.6) {
                    self.cut_power(site.other());
                }
                self.wait_any_time();
                self.end_each(outages);
            }
            6..9 => {
                let outage = self.lose(node);
                self.wait_any_time();
                self.end(outage);
            }
            _ => _ = self.lose(node),
        }
    }

    fn replace_any_disk(&mut self) {
        let disk = self.rng.one_of(&[Disk::Old, Disk::Old, Disk::Old, Disk::Empty]);
        if self.rng.chance(0.3) {
            return self.replace_witness_disk(disk);
        }
        let node = self.any_node();
        let outage = self.stop(Peer::Node(node));
        self.wait_any_time();
        self.act(Action::ReplaceSpareDisk(node, disk));
        self.end(outage);
    }

    fn replace_witness_disk(&mut self, disk: Disk) {
        let outage = self.stop(WITNESS);
        self.act(Action::ReplaceWitnessDisk(disk));
        self.wait(1..=500);
        self.end(outage);
    }

    /// The site's nodes of the shard stop. They may lose their disks, and may then start again.
    fn lose_shard(&mut self, shard: u16, site: Site) {
        let (wiped, restarted) = self.rng.one_of(&[(false, false), (true, false), (true, true)]);
        for node in self.nodes_of(shard, site) {
            let outage = self.stop(Peer::Node(node));
            if wiped {
                self.act(Action::Wipe(node));
            }
            if restarted {
                self.wait(1..=50);
                self.end(outage);
            }
        }
    }
}
