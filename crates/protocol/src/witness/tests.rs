use super::*;
use crate::types::config::Config;
use crate::types::ids::{ShardIndex, Site};
use crate::types::layout::{Layout, Placement, Resume, WhenStale};
use crate::types::time::TICK;

/// An idle witness of one group.
struct Rig {
    witness: Witness,
    now: Instant,
    saving: Option<(SaveId, Instant)>,
}

impl Rig {
    fn new() -> Rig {
        let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let layout = Layout {
            group: GroupId(0),
            key: Default::default(),
            revision: 1,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            placements: vec![placement(Site::A, 0), placement(Site::B, 1)],
            vacating: Vec::new(),
            founded: true,
            birth: None,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up_volumes: Vec::new(),
            snapshots: Default::default(),
            fences: Vec::new(),
            verify: 0,
            reads: Default::default(),
            scrub_period: Duration::MAX,
            resync: Default::default(),
        };
        let record =
            GroupRecord::updated(None, layout.key, &Proposer::restored(Config::first(&layout)));
        let records = vec![(layout.group, record.unwrap())];
        let now = Instant(0);
        Rig { witness: Witness::new(WitnessId(0), 0, records, now), now, saving: None }
    }

    /// Runs for so many seconds, and returns whether the disk was reported as too slow at each tick.
    fn run(&mut self, seconds: u32, save_time: Duration) -> Vec<bool> {
        self.run_in_turn(seconds, &[save_time])
    }

    /// The same, with saves that take these times in turn.
    fn run_in_turn(&mut self, seconds: u32, save_times: &[Duration]) -> Vec<bool> {
        let mut tick = || {
            self.now = self.now + TICK;
            let turn = self.saving.map_or(0, |(id, _)| id.0 as usize);
            let save_time = save_times[turn % save_times.len()];
            if let Some((id, _)) = self.saving.take_if(|(_, at)| self.now.since(*at) >= save_time) {
                self.witness.handle(self.now, Event::Local(WitnessInput::Saved(id)));
            }
            let mut effects = Vec::new();
            self.witness.handle(self.now, Event::Tick);
            self.witness.poll(self.now, &mut effects);
            for effect in effects {
                if let Effect::Local(WitnessOutput::Save(id, ..)) = effect {
                    self.saving = Some((id, self.now));
                }
            }
            self.witness.status()[0].slowness == Some(Slowness::Disk)
        };
        (0..40 * seconds).map(|_| tick()).collect()
    }
}

#[test]
fn an_idle_witness_reports_its_disk_for_as_long_as_that_is_too_slow() {
    let mut rig = Rig::new();
    assert!(!rig.run(10, Duration::from_millis(400)).contains(&true));
    assert_eq!(rig.run(10, Duration::from_millis(600)).last(), Some(&true));
    assert_eq!(rig.run(2, Duration::ZERO).last(), Some(&false));
    assert!(!rig.run(3, Duration::from_secs(2)).contains(&true), "one long save is not enough");
    assert_eq!(rig.run(5, Duration::MAX).last(), Some(&true));
    assert!(!rig.run(20, Duration::from_millis(3500)).contains(&false));
    assert_eq!(rig.run(2, Duration::ZERO).last(), Some(&false));
}

#[test]
fn a_disk_whose_saves_are_quick_and_long_by_turns_is_reported_if_a_failover_would_be_late() {
    let (quick, ms) = (Duration::ZERO, Duration::from_millis);
    for times in [&[quick, ms(1200)][..], &[quick, quick, quick, ms(2500)]] {
        let mut rig = Rig::new();
        rig.run_in_turn(15, times);
        assert!(!rig.run_in_turn(60, times).contains(&false), "{times:?}");
        assert_eq!(rig.run(2, quick).last(), Some(&false));
    }
    assert!(!Rig::new().run_in_turn(60, &[quick, ms(700)]).contains(&true));
}
