//! PostgreSQL in a guest, with its tables on one volume and its WAL on another.
//!
//! pgbench runs outside the guest, so its record of what was confirmed outlives a power loss.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::guest::Guest;
use super::image;
use crate::harness::{Expect, Lab, copied, eventually};

/// pgbench's usual transaction, which also leaves a receipt that names it.
const TRANSACTION: &str = r"
\set number :number + 1
\set aid random(1, 100000)
\set tid random(1, 10)
\set delta random(-5000, 5000)
\startpipeline
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :aid;
UPDATE pgbench_tellers SET tbalance = tbalance + :delta WHERE tid = :tid;
UPDATE pgbench_branches SET bbalance = bbalance + :delta WHERE bid = 1;
INSERT INTO receipts VALUES (:run, :client_id, :number, :delta);
COMMIT;
\endpipeline
";

/// Frequent checkpoints make the order of writes between the two volumes matter: each one lets go
/// of WAL on the strength of what the other volume has acknowledged.
const SETTINGS: &str = "-c listen_addresses=10.0.2.15 -c unix_socket_directories=/tmp -c jit=off \
    -c shared_buffers=4MB -c min_wal_size=2MB -c max_wal_size=4MB -c dynamic_shared_memory_type=mmap";

const MOUNT: &str = "mount -t tmpfs mnt /mnt; cd /mnt; mkdir data wal;
    mount /dev/vdb data; mount /dev/vdc wal";

/// Which run of pgbench, which of its clients, and which of that client's transactions.
type Receipts = BTreeSet<[u32; 3]>;

#[test]
fn postgresql_recovers_at_the_other_site_and_from_a_promoted_image() {
    // The volumes are on different nodes, so no single log orders their writes.
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create db --prefer a --shards 2").succeeds();
    lab.admin("volume create data --group db --size 1GiB").succeeds();
    lab.admin("volume create wal --group db --size 1GiB").succeeds();

    let database = Database::create(&lab, "a");
    let bench = database.bench(1);
    database.wait_for_work();
    lab.wait_in_sync();
    lab.control("power-loss a").succeeds();
    drop(database);
    let confirmed = bench.confirmed();

    lab.wait_alone_at("db", "b");
    let database = Database::recover(&lab, "b");
    expect_all(&confirmed, &database.receipts());

    // Site a returns, and is cut off under load. Its image stays as it was at that moment.
    lab.control("start a").succeeds();
    lab.wait_in_sync();
    let bench = database.bench(2);
    database.wait_for_work();
    lab.wait_in_sync();
    let before_the_split = database.receipts();
    lab.control("cut a witness").succeeds();
    lab.control("cut a b").succeeds();
    lab.wait_alone_at("db", "b");
    database.wait_for_work();
    let after_the_split = database.receipts();
    database.wait_for_work();

    resync_part_of_the_way(&lab);
    lab.control("power-loss b").succeeds();
    drop((database, bench));
    eventually("the group is unavailable", || lab.group("db")["state"] == "unavailable");
    lab.admin("group promote db --site a --accept-data-loss").succeeds();
    lab.wait_alone_at("db", "a");

    let database = Database::recover(&lab, "a");
    let kept = database.receipts();
    expect_all(&before_the_split, &kept);
    expect_all(&kept, &after_the_split);
    assert!(kept.len() < after_the_split.len(), "this is not the old image");
    let _bench = database.bench(3);
    database.wait_for_work();
}

#[test]
fn postgresql_recovers_from_a_snapshot_and_from_an_incremental_backup() {
    const VOLUMES: [&str; 2] = ["data", "wal"];
    let lab = Lab::up("--nodes-per-site 2");
    let for_each_volume = |command: &str| {
        VOLUMES.map(|volume| lab.admin(&format!("volume {command} {volume}")).succeeds())
    };
    lab.admin("group create db --prefer a --shards 2").succeeds();
    for_each_volume("create --group db --size 1GiB");
    let backup =
        |verb| lab.report(&format!("backup {verb} kept --group db --gateway {}", lab.gateway("b")));

    let database = Database::create(&lab, "a");
    let bench = database.bench(1);
    backup("update");
    database.wait_for_work();
    let before = database.receipts();
    assert_eq!(backup("update")["copied_whole"], serde_json::json!([]));
    lab.admin("snapshot create s --group db").succeeds();
    let after = database.receipts();
    database.wait_for_work();
    drop((database, bench));
    let expect_recovery = || {
        let kept = Database::recover(&lab, "b").receipts();
        expect_all(&before, &kept);
        expect_all(&kept, &after);
    };

    for volume in VOLUMES {
        lab.run("nbdcopy", &format!("{}@s {volume}.raw", lab.uri("b", volume))).succeeds();
    }
    for_each_volume("delete --force");
    for_each_volume("create --group db --size 1GiB");
    for volume in VOLUMES {
        lab.run("nbdcopy", &format!("{volume}.raw {}", lab.uri("b", volume))).succeeds();
    }
    expect_recovery();

    for_each_volume("delete --force");
    backup("restore");
    expect_recovery();
}

/// Enough that copying in place would have spoilt the old image, and so slowly that it cannot end.
fn resync_part_of_the_way(lab: &Lab) {
    lab.admin("resync pause").succeeds();
    lab.control("heal").succeeds();
    let left = |resync: &serde_json::Value| resync["remaining_bytes"].as_u64().unwrap();
    let total = left(&lab.wait_for_resync("db", |resync| left(resync) > 0));
    lab.admin(&format!("resync cap {}KiB/s", (total >> 10) / 30)).succeeds();
    lab.admin("resync resume").succeeds();
    lab.wait_for_resync("db", |resync| copied(resync) > total / 4);
}

#[track_caller]
fn expect_all(expected: &Receipts, found: &Receipts) {
    let missing: Vec<_> = expected.difference(found).collect();
    assert!(
        missing.is_empty(),
        "of {} transactions, these are missing: {missing:?}",
        expected.len()
    );
}

struct Database {
    guest: Guest,
    port: String,
}

impl Database {
    fn create(lab: &Lab, site: &str) -> Database {
        let mut guest = Guest::boot(lab, site, &["data", "wal"]);
        guest.run("mke2fs -q -t ext4 /dev/vdb; mke2fs -q -t ext4 /dev/vdc");
        guest.run(&format!("{MOUNT}; chown postgres data wal"));
        guest.run(
            "su postgres -c 'initdb /mnt/data/pg --waldir /mnt/wal/pg --wal-segsize 1
                --data-checksums --auth trust --no-sync';
            echo host all all 10.0.2.2/32 trust >>/mnt/data/pg/pg_hba.conf; sync",
        );
        let database = Database::start(guest);
        database.client("pgbench").arg("--initialize").succeeds();
        database.query(
            "CREATE EXTENSION amcheck;
             CREATE TABLE receipts (run int, client int, number int, delta int,
                                    PRIMARY KEY (run, client, number))",
        );
        database
    }

    /// Starts it after a crash, and checks its pages, its indexes and its books.
    fn recover(lab: &Lab, site: &str) -> Database {
        let mut guest = Guest::boot(lab, site, &["data", "wal"]);
        guest.run(&format!("{MOUNT}; cd /; umount /mnt/data /mnt/wal /mnt"));
        guest.run("e2fsck -fn /dev/vdb; e2fsck -fn /dev/vdc");
        guest.run(MOUNT);
        let mut database = Database::start(guest);
        let log = database.guest.run("cat /tmp/log");
        assert!(log.contains("redo done"), "there was nothing to recover\n{log}");

        database.client("pg_amcheck").args(["--heapallindexed", "--parent-check"]).succeeds();
        let sums = database.query(
            "SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(tbalance) FROM pgbench_tellers
             UNION SELECT sum(bbalance) FROM pgbench_branches UNION SELECT sum(delta) FROM receipts",
        );
        assert_eq!(sums.lines().count(), 1, "the books do not balance: {sums}");
        let gaps = "SELECT run, client FROM receipts GROUP BY 1, 2 HAVING count(*) <> max(number)";
        assert_eq!(database.query(gaps), "");
        database.guest.expect_no_error_in_kernel_log();
        database
    }

    fn start(mut guest: Guest) -> Database {
        let start = format!("pg_ctl start -D /mnt/data/pg -l /tmp/log -t 300 -o \"{SETTINGS}\"");
        guest.run(&format!("su postgres -c '{start}' || {{ cat /tmp/log; false; }}"));
        Database { port: guest.monitor.forwarded_port(), guest }
    }

    fn client(&self, name: &str) -> Command {
        let mut client = image::program(&format!("usr/lib/postgresql/bin/{name}"));
        client.env_clear().env("PGHOST", "127.0.0.1").env("PGPORT", &self.port);
        client.env("PGUSER", "postgres").env("PGDATABASE", "postgres").stdin(Stdio::null());
        client
    }

    #[track_caller]
    fn query(&self, sql: &str) -> String {
        self.client("psql").args(["-XAtF", " ", "-c", sql]).succeeds()
    }

    fn receipts(&self) -> Receipts {
        let rows = self.query("SELECT run, client, number FROM receipts");
        rows.lines().map(|row| numbers(row.split(' '))).collect()
    }

    /// Some hundreds of transactions, with a checkpoint among them.
    #[track_caller]
    fn wait_for_work(&self) {
        let count = || self.query("SELECT count(*) FROM receipts").trim().parse::<u32>().unwrap();
        for step in ["CHECKPOINT", "SELECT"] {
            let goal = count() + 200;
            eventually("more transactions are committed", || count() >= goal);
            self.query(step);
        }
    }

    fn bench(&self, run: u32) -> Bench {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("script"), TRANSACTION).unwrap();
        let flags = format!("-n -f script -M prepared -c 4 -T 3600 --log -D number=0 -D run={run}");
        let mut pgbench = self.client("pgbench");
        pgbench.args(flags.split(' ')).current_dir(&folder);
        let process = pgbench.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        Bench { run, process, folder }
    }
}

struct Bench {
    run: u32,
    process: Child,
    folder: TempDir,
}

impl Bench {
    /// pgbench ends by itself once it has lost the database, and has logged each commit.
    fn confirmed(mut self) -> Receipts {
        eventually("pgbench has ended", || self.process.try_wait().unwrap().is_some());
        let log = self.folder.path().join(format!("pgbench_log.{}", self.process.id()));
        let receipt = |line: &str| {
            let [client, number] = numbers(line.split(' '));
            [self.run, client, number]
        };
        let confirmed: Receipts = fs::read_to_string(log).unwrap().lines().map(receipt).collect();
        assert!(confirmed.len() >= 300, "pgbench logged only {confirmed:?}");
        confirmed
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn numbers<'a, const N: usize>(mut words: impl Iterator<Item = &'a str>) -> [u32; N] {
    std::array::from_fn(|_| words.next().unwrap().parse().unwrap())
}
