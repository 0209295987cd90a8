//! The clock is paused. It moves when every task is idle, unless a [`StoppedClock`] exists.

mod rings;
mod spare;

use std::collections::BTreeMap;
use std::sync::Condvar;

use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, advance, sleep};
use twinsite_protocol::types::config::{LogPoint, Term, Timeline};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, WitnessId};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::types::time::LEASE;
use twinsite_storage::Format;

use super::patience::{CREDIT_MAX, FREE_WAIT};
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    HungWrite,
    HungSync,
    FailedOpen,
    FailedWrite,
    FailedSync,
}

#[derive(Default)]
struct Contents {
    fault: Option<Fault>,
    cached: Vec<u8>,
    durable: Vec<u8>,
    /// A sync that fails forgets these, as Linux does.
    unsynced: BTreeMap<u64, Vec<u8>>,
    failures: usize,
}

#[derive(Clone, Default)]
struct FakeDisk(Arc<(Mutex<Contents>, Condvar)>);

fn put(file: &mut Vec<u8>, offset: u64, page: &[u8]) {
    file.resize(file.len().max(offset as usize + page.len()), 0);
    file[offset as usize..][..page.len()].copy_from_slice(page);
}

impl FakeDisk {
    fn start(fault: Option<Fault>) -> (FakeDisk, PointsFile) {
        let disk = FakeDisk::default();
        disk.set(fault);
        (disk.clone(), PointsFile::start(Table::default(), disk, None).unwrap())
    }

    fn set(&self, fault: Option<Fault>) {
        lock(&self.0.0).fault = fault;
        self.0.1.notify_all();
    }

    fn unless(&self, hung: Fault) -> MutexGuard<'_, Contents> {
        self.0.1.wait_while(lock(&self.0.0), |it| it.fault == Some(hung)).unwrap()
    }

    fn after_a_crash(&self) -> Acknowledged {
        decode(lock(&self.0.0).cached.clone()).1
    }

    fn after_a_loss_of_power(&self) -> Acknowledged {
        decode(lock(&self.0.0).durable.clone()).1
    }
}

impl PointsFile {
    async fn save(&mut self, changes: PointChanges) {
        self.wait_for(self.begin_save(changes), Instant::now()).await;
    }
}

impl Contents {
    fn check(&mut self, fault: Fault) -> io::Result<()> {
        if self.fault != Some(fault) {
            return Ok(());
        }
        self.failures += 1;
        Err(io::ErrorKind::StorageFull.into())
    }
}

impl Disk for FakeDisk {
    fn reopen(&self, is_in_doubt: bool) -> io::Result<bool> {
        lock(&self.0.0).check(Fault::FailedOpen).map(|()| is_in_doubt)
    }

    fn write(&self, offset: u64, page: &[u8]) -> io::Result<()> {
        let mut contents = self.unless(Fault::HungWrite);
        contents.check(Fault::FailedWrite)?;
        put(&mut contents.cached, offset, page);
        contents.unsynced.insert(offset, page.into());
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut contents = self.unless(Fault::HungSync);
        let pages = std::mem::take(&mut contents.unsynced);
        contents.check(Fault::FailedSync)?;
        pages.iter().for_each(|(offset, page)| put(&mut contents.durable, *offset, page));
        Ok(())
    }
}

/// Tokio does not move a paused clock by itself while a blocking task runs.
struct StoppedClock(#[expect(dead_code)] SyncSender<()>);

fn stop_clock() -> StoppedClock {
    let (guard, dropped) = sync_channel(0);
    spawn_blocking(move || dropped.recv());
    StoppedClock(guard)
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(std::time::Instant::now() < deadline, "the threads have not got there");
        thread::sleep(Duration::from_millis(1));
    }
}

fn points(groups: impl IntoIterator<Item = u128>, index: u64) -> Acknowledged {
    let point = LogPoint { timeline: Timeline::default(), index: Index(index) };
    groups.into_iter().map(|it| ((GroupId(it), ShardIndex(0)), (point, NodeId(1)))).collect()
}

fn changes(points: &Acknowledged) -> PointChanges {
    points.iter().map(|(id, point)| (*id, Some(*point))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_save_returns_only_when_it_would_outlive_a_loss_of_power() {
    let (_clock, (disk, mut file)) = (stop_clock(), FakeDisk::start(None));
    let mut all = points(0..12_000, 1);
    file.save(changes(&all)).await;
    for index in 2..50 {
        assert!(disk.after_a_loss_of_power() == all);
        let more = points([7, u128::from(index) * 300], index);
        file.save(changes(&more)).await;
        all.extend(more);
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_whose_sync_hangs_still_outlives_a_crash() {
    let (_clock, (disk, mut file)) = (stop_clock(), FakeDisk::start(Some(Fault::HungSync)));
    let time_out = async {
        yield_now().await;
        advance(2 * CREDIT_MAX).await;
    };
    tokio::join!(file.save(changes(&points([0], 1))), time_out);
    for index in 2..200 {
        file.save(changes(&points([0], index))).await;
        assert_eq!(disk.after_a_crash(), points([0], index));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_or_fails_holds_writes_up_once_and_is_waited_for_again_when_it_works() {
    use Fault::*;
    for fault in [HungWrite, HungSync, FailedOpen, FailedWrite, FailedSync] {
        let (disk, mut file) = FakeDisk::start(Some(fault));
        // Where the write works, it takes none of this clock's time.
        let clock = matches!(fault, HungSync | FailedSync).then(stop_clock);
        let began = Instant::now();
        let saves = async {
            for group in 0..100 {
                file.save(changes(&points([group], 1))).await;
            }
        };
        let time_out = async {
            yield_now().await;
            advance(FREE_WAIT + CREDIT_MAX + Duration::from_millis(1)).await;
        };
        tokio::join!(saves, time_out);
        assert!(began.elapsed() < LEASE * 2 / 3, "{fault:?}: {:?}", began.elapsed());

        eventually(|| matches!(fault, HungWrite | HungSync) || lock(&disk.0.0).failures > 0);
        disk.set(None);
        eventually(|| disk.after_a_loss_of_power() == points(0..100, 1));
        let _clock = clock.unwrap_or_else(stop_clock);
        file.synced.until_done(100).await;
        file.save(changes(&points(0..100, 2))).await;
        assert_eq!(disk.after_a_loss_of_power(), points(0..100, 2), "{fault:?}");
    }
}

/// See `journal/bugs/L12-gateway-forgets-its-last-second.md`. The hosts must be served all the same.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it would forget an acknowledged write")]
async fn known_issue_a_gateway_whose_disk_hangs_forgets_writes_in_a_loss_of_power() {
    let (disk, mut file) = FakeDisk::start(Some(Fault::HungWrite));
    file.save(changes(&points([0], 1))).await;
    assert!(!disk.after_a_loss_of_power().is_empty(), "it would forget an acknowledged write");
}

/// A host makes one write after another for a minute, each of which takes 2 ms and then a save.
/// Returns how many it has made, and how many of those were not waited for.
async fn write_for_a_minute(step_millis: impl Fn(u64) -> u64 + Send + 'static) -> (u64, u64) {
    let (asked, done) = (watch::Sender::new(0), watch::Sender::new(0));
    let (mut patience, mut wanted) = (Patience::new(done.subscribe(), ""), asked.subscribe());
    tokio::spawn(async move {
        while wanted.changed().await.is_ok() {
            let save = *wanted.borrow_and_update();
            sleep(Duration::from_millis(step_millis(save))).await;
            done.send_replace(save);
        }
    });
    let (end, mut saves, mut missed) = (Instant::now() + Duration::from_secs(60), 0, 0);
    while Instant::now() < end {
        sleep(Duration::from_millis(2)).await;
        saves += 1;
        asked.send_replace(saves);
        missed += u64::from(!patience.wait_for(saves, Instant::now()).await);
    }
    (saves, missed)
}

#[tokio::test(start_paused = true)]
async fn a_rare_stall_is_waited_for_and_no_slow_disk_costs_much_more_than_the_free_wait() {
    let (saves, missed) = write_for_a_minute(|save| if save % 1000 == 0 { 150 } else { 1 }).await;
    assert!(saves > 10_000 && missed == 0, "{missed} of {saves}");
    for millis in [9, 12, 30, 100, 190, 1000, 5000] {
        let (saves, _) = write_for_a_minute(move |_| millis).await;
        assert!(saves > 60_000 / 15, "{saves} writes with a disk that takes {millis} ms");
    }
}

fn decode(file: Vec<u8>) -> (Table, Acknowledged) {
    Table::decode(file).unwrap()
}

fn table_of(points: &Acknowledged) -> (Table, Vec<u8>) {
    let (mut table, mut file) = (Table::default(), Vec::new());
    table.apply(changes(points));
    table.take_dirty().iter().for_each(|(offset, page)| put(&mut file, *offset, page));
    (table, file)
}

#[test]
fn a_torn_write_leaves_each_point_old_or_new() {
    let (old, new) = (points(0..20, 100), points(0..20, 1 << 40));
    let (before, after) = (table_of(&old).1, table_of(&new).1);
    for at in 0..before.len() {
        for torn in [[&after[..at], &before[at..]], [&before[..at], &after[at..]]] {
            let (_, found) = decode(torn.concat());
            assert!(found.keys().eq(old.keys()), "torn at {at}");
            assert!(found.iter().all(|(id, point)| [old[id], new[id]].contains(point)));
        }
    }
}

#[test]
fn damage_invents_no_point_and_one_flipped_bit_loses_none() {
    let all = points(0..32, 100);
    let (_, good) = table_of(&all);
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 1 << (at % 8);
        assert_eq!(decode(flipped).1, all);
        for damaged in [good[..at].to_vec(), [&vec![0xa5; at], &good[at..]].concat()] {
            assert!(decode(damaged).1.iter().all(|(id, point)| all[id] == *point));
        }
    }
}

#[test]
fn the_largest_point_fits_and_a_dropped_one_frees_its_slot() {
    let term = Term { counter: u32::MAX, witness: WitnessId(!0), nonce: u32::MAX };
    let point = LogPoint { timeline: Timeline { promotions: u32::MAX, term }, index: Index(!0) };
    let largest = ((GroupId(!0), ShardIndex(!0)), (point, NodeId(!0)));
    let mut all = points(0..32, 1);
    let (mut table, mut file) = table_of(&all);
    table.apply(vec![(all.pop_first().unwrap().0, None), (largest.0, Some(largest.1))]);
    all.extend([largest]);
    table.take_dirty().iter().for_each(|(offset, page)| put(&mut file, *offset, page));
    assert_eq!((file.len(), decode(file).1), (4096, all));
}

#[test]
fn of_two_slots_of_one_shard_the_further_counts() {
    let [near, far] = [1, 2].map(|index| table_of(&points([0], index)).1);
    for pages in [[&near[..], &far[..]], [&far[..], &near[..]]] {
        assert_eq!(decode(pages.concat()).1, points([0], 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_real_file_keeps_the_points_of_earlier_runs_and_is_made_again_if_it_is_deleted() {
    let (_clock, dir) = (stop_clock(), tempfile::tempdir().unwrap());
    for group in 0..3 {
        let (mut file, found, _) = PointsFile::open(dir.path(), None).unwrap();
        assert_eq!(found, points(0..group, 2));
        file.save(changes(&points([group], 1))).await;
        if group == 1 {
            fs::remove_file(dir.path().join(FILE)).unwrap();
        }
        file.save(changes(&points([group], 2))).await;
    }
}

#[test]
fn a_slot_that_has_been_zeroed_counts_as_damaged() {
    let (_, mut file) = table_of(&points(0..2, 1));
    assert_eq!(decode(file.clone()).0.damaged_slots, 0);
    file[..128].fill(0);
    assert_eq!(decode(file).0.damaged_slots, 1);
    assert_eq!(decode(vec![0; 4096]).0.damaged_slots, 32);
}

/// One page, whose slots are laid out as in 0.3.
fn page_in(format: Format, points: &Acknowledged) -> Vec<u8> {
    let mut page = vec![0; 4096];
    for (copy, entry) in page.chunks_mut(64).zip(points.iter().flat_map(|it| [it, it])) {
        let (body, checksum) = copy.split_last_chunk_mut().unwrap();
        postcard::to_slice(&entry, body).unwrap();
        *checksum = checksummed::checksum(format, body);
    }
    page
}

#[test]
fn a_file_of_0_3_keeps_its_points_wherever_its_first_save_is_torn() {
    let all = points(0..20, 1);
    let before = page_in(Format::OF_0_3, &all);
    let (mut table, _) = decode(before.clone());
    assert_eq!(table.damaged_slots, 0);
    let (_, after) = table.take_dirty().remove(0);
    for at in 0..before.len() {
        for torn in [[&after[..at], &before[at..]], [&before[..at], &after[at..]]] {
            assert_eq!(decode(torn.concat()).1, all, "torn at {at}");
        }
    }
}

#[test]
fn a_file_of_a_later_format_is_refused() {
    assert!(Table::decode(page_in(Format(14), &points([0], 1))).is_err());
}

#[test]
fn a_slot_that_is_neither_empty_nor_valid_counts_as_damaged() {
    let (_, mut file) = table_of(&points(0..2, 1));
    file[0] ^= 1;
    assert_eq!(decode(file.clone()).0.damaged_slots, 0);
    file[64] ^= 1;
    assert_eq!(decode(file).0.damaged_slots, 1);
}
