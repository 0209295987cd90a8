//! The volumes are so small that the hosts keep nearly all of each dirty, so what is left of one
//! that is not being copied is its size.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{GroupId, Lane, NodeId};
use twinsite_protocol::types::status::ResyncState;

use super::{MIB, Race, Shard, Stream};
use crate::agenda::ms;

const SEEDS: std::ops::Range<u64> = 0..2;

/// A shard takes a pass to find that it is outrun, and then copies four times what is left. One that
/// gets more of the link than the others keeps up with its hosts until they have done so too.
const TIMES_MAX: u64 = 8;

fn shard(group: u64, pair: u32, mib: u64) -> Shard {
    Shard { group, nodes: [pair; 2], lane: Lane(0), mib }
}

/// Runs until all are in sync, with no group having copied more than `times` its size.
fn finish(race: &mut Race, shards: &[Shard], times: u64) {
    for group in shards.iter().map(|shard| shard.group) {
        race.finish(group);
        let size: u64 = shards.iter().filter(|it| it.group == group).map(|it| it.mib).sum();
        let copied = race.copied(group) / MIB;
        assert!(copied <= times * size, "group {group} copied {copied} MiB for {size}");
    }
}

/// The first pass makes way for the other group, so it may last until the sibling has its turn. The
/// limit holds at every moment until then, and a shard that has stopped copying is shown as queued.
#[test]
fn a_shard_makes_only_one_pass_while_its_sibling_is_queued() {
    let shards = [shard(0, 0, 16), shard(1, 0, 8), shard(1, 1, 8)];
    let mut has_rested = false;
    // Only some seeds reach that state, and any change of the protocol changes which.
    for seed in 0..32 {
        if has_rested && !SEEDS.contains(&seed) {
            break;
        }
        let mut race = Race::begin(seed, &shards);
        race.set_priority(0, 1);
        let deadline = race.world.now + ms(120_000);
        let (mut copied, mut copied_at) = (0, race.world.now);
        while race.resyncs(1).count() < 2 || race.resyncs(1).any(|it| it.copied_bytes == 0) {
            let (now, resyncs) = (race.world.now, &race.resyncs);
            assert!(now < deadline && race.copied(1) <= 9 * MIB, "seed {seed}: {resyncs:?}");
            if race.copied(1) != copied {
                (copied, copied_at) = (race.copied(1), now);
            }
            let queued = race.resyncs(1).filter(|it| it.state == ResyncState::Queued).count();
            let sibling = resyncs.get(&(GroupId(1), NodeId(0))).map(|it| it.state);
            if copied > 0 && copied_at + ms(1000) < now && sibling == Some(ResyncState::Queued) {
                assert_eq!(queued, 2, "seed {seed}: {resyncs:?}");
                has_rested |= !race.is_in_sync(0);
            }
            race.run_for(ms(20));
        }
        finish(&mut race, &shards, TIMES_MAX);
    }
    assert!(has_rested, "in no seed did the first pass end before the sibling had its turn");
}

#[test]
fn a_small_shard_rests_until_a_large_one_has_caught_up() {
    let shards = [shard(0, 0, 16), shard(0, 1, 2)];
    // Without its rest, the small shard exceeds the limit in only some seeds.
    for seed in 0..8 {
        finish(&mut Race::begin(seed, &shards), &shards, 6);
    }
}

#[test]
fn two_groups_that_are_each_ahead_on_one_node_both_end() {
    let shards = [shard(0, 0, 4), shard(0, 1, 32), shard(1, 0, 32), shard(1, 1, 4)];
    for seed in SEEDS {
        finish(&mut Race::begin(seed, &shards), &shards, 6);
    }
}

/// The last of them has to get through a link that the first two have filled.
#[test]
fn three_groups_in_a_ring_of_nodes_all_end() {
    let ring = |pair: u32| [shard(pair.into(), pair, 4), shard(pair.into(), (pair + 1) % 3, 16)];
    let shards: Vec<_> = (0..3).flat_map(ring).collect();
    for seed in SEEDS {
        finish(&mut Race::begin(seed, &shards), &shards, TIMES_MAX);
    }
}

/// The hosts of the group that ends first fill the link, so the other's resync hardly moves. All of it
/// is dirty by then, so what is left of it cannot grow.
#[test]
fn a_group_that_is_wholly_dirty_ends_on_a_full_link() {
    let shards = [shard(0, 0, 4), shard(0, 1, 32), shard(1, 0, 32), shard(1, 1, 4)];
    let mut race = Race::begin_with(0, &shards, |race, volumes| {
        for (address, size) in volumes.iter().flat_map(|volume| [*volume; 8]) {
            race.write_next(Stream { address, size, ends_in_sync: false });
        }
    });
    race.finish(1);
    let deadline = race.world.now + ms(120_000);
    let (mut oldest, mut since) = (None, race.world.now);
    while !race.is_in_sync(0) {
        let (now, first) = (race.world.now, race.open.keys().next().copied());
        if first != oldest {
            (oldest, since) = (first, now);
        }
        // A resync that writes wait for must keep copying, so that none waits out the timeout.
        assert!(now < since + ms(900), "a write has stalled: {:?}", race.resyncs);
        assert!(now < deadline, "group 0 never ended: {:?}", race.resyncs);
        race.run_for(ms(20));
    }
    finish(&mut race, &shards, 6);
}

/// The hosts write to the start of the volume, and the rest of it has been trimmed.
fn race_after_a_trim(trimmed_mib: u64, written_mib: u64) -> Race {
    Race::begin_with(0, &[shard(0, 0, written_mib + trimmed_mib)], |race, volumes| {
        let (address, _) = volumes[0];
        race.trim(address, Extent { offset: written_mib * MIB, len: trimmed_mib * MIB });
        (0..2).for_each(|_| race.write(address, written_mib * MIB));
    })
}

#[test]
fn writes_go_on_while_a_large_trim_is_copied() {
    let mut race = race_after_a_trim(4 << 20, 4);
    race.run_for(ms(500));
    for _ in 0..4 {
        let before = race.writes;
        race.run_for(ms(2000));
        assert!(race.writes > before, "no write was answered: {:?}", race.resyncs);
    }
    race.finish(0);
}

#[test]
fn rewrites_beside_a_trim_need_room_only_once() {
    let mut race = race_after_a_trim(1024, 1);
    race.tell(NodeId(1), NodeInput::FreeSpace(2 * MIB));
    race.finish(0);
}
