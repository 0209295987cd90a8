//! A survivor whose requests each wait for a round trip to a witness that is far away.

use twinsite_protocol::gateway::{Command, Tag};
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::time::TICK;

use crate::cluster::{A, B, Cluster};

const MIB: u64 = 1 << 20;

/// Issues 96 requests at once, with the witness 160 ms away, and returns how many succeed.
fn successes(request: fn(&mut Cluster) -> Tag) -> usize {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.witness_period = 160 / (TICK / 5).as_millis() as u64;
    let tags = Vec::from_iter((0..96).map(|_| request(&mut cluster)));
    cluster.run_until("all are answered", |it| tags.iter().all(|tag| it.outcome(*tag).is_some()));
    tags.iter().filter(|tag| cluster.outcome(**tag) == Some(true)).count()
}

#[test]
fn large_reads_are_not_held_to_one_for_each_lease_check() {
    assert_eq!(
        successes(
            |it| it.request(Site::A, Command::Read(Extent { offset: 0, len: MIB }, <_>::default()))
        ),
        96
    );
}

#[test]
fn large_writes_are_not_held_to_one_for_each_answer_of_the_recorder() {
    assert_eq!(successes(|it| it.submit(Site::A, 0..MIB / SECTOR, 1)), 96);
}
