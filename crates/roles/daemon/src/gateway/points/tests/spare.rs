use super::*;

/// Leaves the saves after the first no time to wait for a sync, and all the time to wait for a write.
async fn save_on_a_faulty_disk(socket: &Path, fault: Fault) -> (FakeDisk, PointsFile) {
    let (disk, spare) = (FakeDisk::default(), Spare::open(socket).unwrap().0);
    disk.set(Some(fault));
    let mut file = PointsFile::start(Table::default(), disk.clone(), Some(spare)).unwrap();
    let time_out = async {
        yield_now().await;
        advance(2 * CREDIT_MAX).await;
    };
    tokio::join!(file.save(changes(&points(0..100, 1))), time_out);
    (disk, file)
}

fn in_spare(socket: &Path) -> PointChanges {
    Spare::open(socket).unwrap().1
}

#[tokio::test(start_paused = true)]
async fn a_save_outlives_a_crash_whatever_the_disk_does() {
    use Fault::*;
    let _clock = stop_clock();
    for fault in [HungWrite, HungSync, FailedOpen, FailedWrite, FailedSync] {
        let dir = tempfile::tempdir().unwrap();
        let socket = dir.path().join("nbd");
        let (disk, mut file) = save_on_a_faulty_disk(&socket, fault).await;
        for index in 2..50 {
            let all = points(0..100, index);
            file.save(changes(&all)).await;
            assert!(disk.after_a_crash() == all || in_spare(&socket) == changes(&all), "{fault:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_run_moves_the_spares_points_to_its_disk() {
    let (_clock, dir) = (stop_clock(), tempfile::tempdir().unwrap());
    let socket = dir.path().join("nbd");
    let (_, mut file) = save_on_a_faulty_disk(&socket, Fault::HungWrite).await;
    file.save(changes(&points(0..100, 2))).await;
    assert_eq!(PointsFile::open(dir.path(), Some(&socket)).unwrap().1, points(0..100, 2));
    eventually(|| in_spare(&socket).is_empty());
    assert_eq!(PointsFile::open(dir.path(), None).unwrap().1, points(0..100, 2));
}

#[tokio::test(start_paused = true)]
async fn the_spare_brings_back_no_point_that_has_been_dropped() {
    let (_clock, dir) = (stop_clock(), tempfile::tempdir().unwrap());
    let socket = dir.path().join("nbd");
    let (disk, mut file) = save_on_a_faulty_disk(&socket, Fault::HungWrite).await;
    file.save(vec![((GroupId(0), ShardIndex(0)), None)]).await;
    assert_eq!(in_spare(&socket), changes(&points(1..100, 1)));
    disk.set(None);
    eventually(|| in_spare(&socket).is_empty());
    assert_eq!(disk.after_a_loss_of_power(), points(1..100, 1));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_another_id_leaves_the_spare_to_its_owner() {
    use twinsite_protocol::types::ids::GatewayId;

    let (_clock, dir) = (stop_clock(), tempfile::tempdir().unwrap());
    let socket = dir.path().join("nbd");
    own_spare(&socket, GatewayId(1)).unwrap();
    let (_, mut file) = save_on_a_faulty_disk(&socket, Fault::HungWrite).await;
    file.save(changes(&points(0..100, 2))).await;
    for (id, groups) in [(1, 100), (2, 0), (2, 0), (1, 100)] {
        own_spare(&socket, GatewayId(id)).unwrap();
        assert_eq!(in_spare(&socket), changes(&points(0..groups, 2)), "gateway {id}");
    }
}
