//! How many hops a read takes. Each takes one step of the cluster.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::Site;

use crate::cluster::Cluster;

/// Issues a read in each of `reads` steps, and returns the most steps that one takes.
fn most_steps(reads: usize) -> usize {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.run_for(1000);
    let mut all = Vec::new();
    for step in 0..reads + 20 {
        if step < reads {
            let read = Command::Read(Extent::of_blocks(0..1), <_>::default());
            all.push((cluster.request(Site::A, read), 0));
        }
        all.iter_mut().filter(|it| cluster.outcome(it.0).is_none()).for_each(|it| it.1 += 1);
        cluster.step();
    }
    assert!(all.iter().all(|(tag, _)| cluster.outcome(*tag) == Some(true)));
    all.into_iter().map(|(_, steps)| steps).max().unwrap()
}

#[test]
fn a_read_does_not_wait_for_the_lease_check_of_an_earlier_one() {
    assert_eq!(most_steps(40), most_steps(1));
}
