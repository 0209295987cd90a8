//! A lane's saves, on a ring with faults and on real ones.

use std::cell::RefCell;
use std::collections::VecDeque;

use twinsite_busy_poll::errands;

use super::super::appender::RENEWAL_PAUSE;
use super::super::device::Device;
use super::super::ring::Cursor;
use super::super::saves::BACKGROUND_PAUSE;
use super::*;

/// It has the faults of writes, and takes a lap of eight appends.
struct FakeRing(FakeDisk);

impl Device for FakeRing {
    fn sector(&self) -> usize {
        ring::LEN / 8
    }

    fn append(&self, offset: u64, record: &ring::Bytes) -> io::Result<()> {
        let mut contents = self.0.unless(Fault::HungWrite);
        contents.check(Fault::FailedWrite)?;
        put(&mut contents.durable, offset, record);
        Ok(())
    }

    fn delete(&self) {
        lock(&self.0.0.0).durable.clear();
    }
}

struct Lane {
    saves: Saves,
    ended: RefCell<VecDeque<Ended>>,
    table: FakeDisk,
    ring: FakeDisk,
}

impl Lane {
    fn new((table, file): (FakeDisk, PointsFile)) -> Lane {
        Lane {
            saves: Saves::new(Appender::new(file), false),
            ended: RefCell::default(),
            table,
            ring: FakeDisk::default(),
        }
    }

    async fn run(
        &self,
        create: impl Fn() -> io::Result<Box<dyn Device>> + Clone + Send + 'static,
        test: impl Future<Output = ()>,
    ) {
        let _clock = stop_clock();
        tokio::select! {
            biased;
            () = self.saves.follow(|it| self.ended.borrow_mut().push_back(it)) => {}
            () = self.saves.appender.keep_ring(create) => {}
            () = test => {}
        }
    }

    /// Returns whether the save was durable. The clock moves only by `wait`.
    async fn save(&self, points: &Acknowledged, wait: Duration) -> bool {
        if self.saves.begin(&changes(points)) {
            return true;
        }
        yield_now().await;
        advance(wait).await;
        until(|| !self.ended.borrow().is_empty()).await;
        self.ended.borrow_mut().pop_front().unwrap().is_durable
    }

    async fn save_until(&self, has_ring: impl Fn() -> bool) {
        let deadline = std::time::Instant::now() + Duration::from_secs(120);
        while !has_ring() {
            assert!(std::time::Instant::now() < deadline, "no save has gone to a ring");
            self.save(&points([0], 1), Duration::ZERO).await;
            advance(RENEWAL_PAUSE).await;
        }
        yield_now().await;
    }

    fn has_ring(&self) -> bool {
        !lock(&self.ring.0.0).durable.is_empty()
    }

    fn after_a_loss_of_power(&self) -> Acknowledged {
        let appended = ring::replay(&lock(&self.ring.0.0).durable).unwrap();
        let mut all = self.table.after_a_loss_of_power();
        all.extend(appended.into_iter().map(|(id, point)| (id, point.unwrap())));
        all
    }
}

async fn until(holds: impl Fn() -> bool) {
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(std::time::Instant::now() < deadline, "the lane has not got there");
        yield_now().await;
    }
}

async fn with_ring(test: impl AsyncFnOnce(&Lane)) {
    let lane = Lane::new(FakeDisk::start(None));
    let ring = lane.ring.clone();
    let create = move || Ok(Box::new(FakeRing(ring.clone())) as _);
    let test = async {
        lane.save_until(|| lane.has_ring()).await;
        test(&lane).await;
    };
    lane.run(create, test).await;
}

const TOO_LONG: Duration = Duration::from_millis(211);

#[tokio::test(start_paused = true)]
async fn a_save_waits_only_for_the_ring_which_keeps_whatever_the_table_lacks() {
    with_ring(async |lane| {
        lane.table.set(Some(Fault::HungSync));
        for group in 1..8 {
            assert!(lane.save(&points([group], 1), Duration::ZERO).await);
            assert_eq!(lane.after_a_loss_of_power(), points(0..=group, 1));
        }
        assert!(!lane.save(&points([8], 1), TOO_LONG).await, "the ring is full");
        advance(RENEWAL_PAUSE).await;
        assert!(!lane.save(&points([9], 1), Duration::ZERO).await);
        assert_eq!(lane.after_a_loss_of_power(), points(0..8, 1));
        assert_eq!(lane.table.after_a_crash(), points(0..10, 1));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn no_point_is_lost_over_many_laps() {
    with_ring(async |lane| {
        for group in 1..50 {
            assert!(lane.save(&points([group], 1), Duration::ZERO).await);
            assert_eq!(lane.after_a_loss_of_power(), points(0..=group, 1));
            until(|| lane.table.after_a_loss_of_power().len() as u128 + 3 > group).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_table_stands_in_for_a_ring_that_fails_or_hangs_until_there_is_another() {
    for (fault, wait) in [(Fault::FailedWrite, Duration::ZERO), (Fault::HungWrite, TOO_LONG)] {
        with_ring(async |lane| {
            lane.ring.set(Some(fault));
            lane.table.set((fault == Fault::HungWrite).then_some(Fault::HungSync));
            for (group, wait) in [(1, wait), (2, Duration::ZERO)] {
                let is_durable = lane.save(&points([group], 1), wait).await;
                assert_eq!(is_durable, fault == Fault::FailedWrite);
                assert_eq!(is_durable, lane.after_a_loss_of_power() == points(0..=group, 1));
                assert_eq!(lane.table.after_a_crash(), points(0..=group, 1));
            }
            [&lane.ring, &lane.table].into_iter().for_each(|disk| disk.set(None));
            lane.save_until(|| !lane.has_ring()).await;
            lane.save_until(|| lane.has_ring()).await;
            assert_eq!(lane.after_a_loss_of_power(), points(0..3, 1));
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_by_an_errand_ends_in_the_same_turn_or_else_has_the_usual_patience() {
    with_ring(async |lane| {
        let collect = || lane.saves.collect(|it| lane.ended.borrow_mut().push_back(it));
        errands::accept();
        let mut index = 1;
        let mut begin_errand = async || loop {
            index += 1;
            assert!(index < 10_000, "no errand is accepted");
            lane.saves.catch_up().await;
            assert!(!lane.saves.begin(&changes(&points([0], index))));
            match errands::take() {
                Some(errand) => return (errand, points([0], index)),
                // The ring's thread has it, until the ring is known to be quick.
                None => until(|| lane.ended.borrow_mut().pop_front().is_some()).await,
            }
        };
        let (errand, saved) = begin_errand().await;
        errand.run();
        collect();
        assert!(lane.ended.borrow_mut().pop_front().unwrap().is_durable);
        assert_eq!(lane.after_a_loss_of_power(), saved);

        let (errand, saved) = begin_errand().await;
        lane.ring.set(Some(Fault::HungWrite));
        let hung = thread::spawn(move || errand.run());
        collect();
        yield_now().await;
        assert!(lane.ended.borrow().is_empty());
        advance(TOO_LONG).await;
        until(|| !lane.ended.borrow().is_empty()).await;
        assert_eq!(lane.table.after_a_crash(), saved);
        lane.ring.set(None);
        hung.join().unwrap();
    })
    .await;
}

/// Two lanes begin twenty saves each while an append to their ring hangs, and `then` happens. Returns
/// how many saves were durable, and how many appends the ring has taken meanwhile.
async fn save_from_two_lanes(then: impl AsyncFnOnce(&Lane)) -> (usize, usize) {
    let mut outcome = (0, 0);
    with_ring(async |lane| {
        let other = Saves::new(lane.saves.appender.clone(), false);
        let test = async {
            lane.table.set(Some(Fault::HungSync));
            lane.ring.set(Some(Fault::HungWrite));
            for (group, saves) in (1..=40).zip([&lane.saves, &other].into_iter().cycle()) {
                assert!(!saves.begin(&changes(&points([group], 1))));
                yield_now().await;
            }
            assert!(lane.ended.borrow().is_empty());
            then(lane).await;
            until(|| lane.ended.borrow().len() == 40).await;
            let durable = lane.ended.borrow().iter().filter(|it| it.is_durable).count();
            let kept =
                if durable > 0 { lane.after_a_loss_of_power() } else { lane.table.after_a_crash() };
            assert_eq!(kept, points(0..=40, 1));
            outcome = (durable, lock(&lane.ring.0.0).durable.len() / (ring::LEN / 8) - 1);
        };
        tokio::select! {
            biased;
            () = other.follow(|it| lane.ended.borrow_mut().push_back(it)) => {}
            () = test => {}
        }
    })
    .await;
    outcome
}

#[tokio::test(start_paused = true)]
async fn the_saves_of_all_lanes_share_an_append_and_its_fate() {
    let (durable, appends) = save_from_two_lanes(async |lane| lane.ring.set(None)).await;
    assert!(durable == 40 && appends <= 2, "{durable} saves in {appends} appends");
    let fail = async |lane: &Lane| {
        lane.ring.set(Some(Fault::FailedWrite));
        lane.table.set(None);
    };
    assert_eq!(save_from_two_lanes(fail).await, (40, 0));
    let hang = async |lane: &Lane| {
        advance(TOO_LONG).await;
        until(|| lane.ended.borrow().len() >= 20).await;
        advance(TOO_LONG / 8).await;
    };
    assert_eq!(save_from_two_lanes(hang).await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn saves_in_the_background_wait_for_nothing_and_a_crash_forgets_only_the_last_pause() {
    let ((disk, file), _clock) = (FakeDisk::start(None), stop_clock());
    let (saves, ended) = (Saves::new(Appender::new(file), true), RefCell::new(Vec::<bool>::new()));
    let save = |group| assert!(saves.begin(&changes(&points([group], 1))), "a write would wait");
    let test = async {
        save(0);
        until(|| *ended.borrow() == [true]).await;
        save(1);
        yield_now().await;
        assert_eq!(disk.after_a_crash(), points([0], 1));
        advance(BACKGROUND_PAUSE + Duration::from_millis(1)).await;
        until(|| *ended.borrow() == [true; 2]).await;
        assert_eq!(disk.after_a_loss_of_power(), points(0..2, 1));

        save(2);
        saves.catch_up().await;
        assert_eq!(disk.after_a_loss_of_power(), points(0..3, 1), "a stop forgets nothing");

        disk.set(Some(Fault::HungWrite));
        save(3);
        while ended.borrow().len() == 2 {
            advance(TOO_LONG).await;
        }
        assert!(!ended.borrow()[2], "the disk is still reported");
        disk.set(None);
        until(|| disk.after_a_loss_of_power() == points(0..4, 1)).await;
    };
    tokio::select! {
        biased;
        () = saves.keep_up(|it| ended.borrow_mut().push(it.is_durable)) => {}
        () = test => {}
    }
}

fn rings_in(dir: &Path) -> Vec<PathBuf> {
    let paths = dir.read_dir().unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.to_str().unwrap().contains(device::PREFIX)).collect()
}

#[tokio::test(start_paused = true)]
async fn real_rings_outlive_a_crash_and_go_once_the_table_has_their_points() {
    let on_disk = std::env::current_exe().unwrap().with_file_name("");
    for (place, is_deleted) in
        [Path::new("/dev/shm"), &on_disk].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let folder = tempfile::tempdir_in(place).unwrap();
        let (dir, path) = (folder.path(), folder.path().to_owned());
        let lane = Lane::new((FakeDisk::default(), PointsFile::open(dir, None).unwrap().0));
        let is_used = |ring: &PathBuf| fs::read(ring).unwrap().starts_with(b"ring");
        let test = async {
            lane.save_until(|| rings_in(dir).iter().any(is_used)).await;
            if is_deleted {
                fs::remove_file(&rings_in(dir)[0]).unwrap();
            }
            assert!(lane.save(&points(0..100, 2), Duration::ZERO).await);
            // The first run's threads go on, so the second has a copy of the folder.
            let copy = tempfile::tempdir().unwrap();
            for file in dir.read_dir().unwrap().map(Result::unwrap) {
                fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
            }
            let dir = copy.path();
            let in_table = || decode(fs::read(dir.join(FILE)).unwrap()).1;
            assert_eq!(in_table() == points(0..100, 2), is_deleted);
            let (file, found, rings) = PointsFile::open(dir, None).unwrap();
            file.absorb(rings).await;
            assert!(found == points(0..100, 2) && in_table() == found);
            assert!(rings_in(dir).is_empty());
        };
        lane.run(move || create_ring(&path), test).await;
    }
}

#[test]
fn the_last_change_counts_unless_it_is_torn_and_an_old_lap_never_does() {
    let (mut cursor, mut file, mut record) = (Cursor::new(512), Vec::new(), ring::Bytes::new(0));
    let mut append = |cursor: &mut Cursor, file: &mut Vec<u8>, points: Acknowledged| {
        put(file, cursor.encode(&changes(&points), &mut record).unwrap(), &record);
    };
    append(&mut cursor, &mut file, points([0], 9));
    append(&mut cursor, &mut file, points([0], 2));
    assert_eq!(ring::replay(&file).unwrap(), changes(&points([0], 2)));
    for end in 512..file.len() {
        let found = ring::replay(&[&file[..end], &[0xa5; 512]].concat()).unwrap();
        assert!([9, 2].map(|index| changes(&points([0], index))).contains(&found));
    }
    for group in 1..3 {
        cursor.turn();
        append(&mut cursor, &mut file, points([group], 1));
    }
    assert_eq!(ring::replay(&file).unwrap(), changes(&points(1..3, 1)));
}
