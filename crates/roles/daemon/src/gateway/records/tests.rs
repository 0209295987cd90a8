use std::io::{Read, Write};
use std::process::{Command, Stdio};

use tempfile::TempDir;
use twinsite_api::Announcement;
use twinsite_protocol::types::position::Index;

use super::*;

const NEW: Standing = Standing::New;

struct Machine(TempDir);

impl Machine {
    fn new() -> Machine {
        Machine(TempDir::new().unwrap())
    }

    fn file(&self) -> PathBuf {
        self.0.path().join("nbd.grants")
    }

    fn open(&self, folder: FolderPast, boot: &str) -> io::Result<Rc<Records>> {
        let last_boot = self.0.path().join(LAST_BOOT);
        Records::open_in_boot(&self.file(), &last_boot, folder, boot).map(Rc::new)
    }

    fn install(&self) -> Rc<Records> {
        self.open(FolderPast::Nothing, "first").unwrap()
    }

    fn restart_gateway(&self) -> Rc<Records> {
        self.open(FolderPast::LaterRelease, "first").unwrap()
    }

    fn append(&self, text: &str) {
        let mut file = fs::File::options().append(true).open(self.file()).unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }
}

fn old(export: &str) -> Key {
    (Process { pid: std::process::id() as i32, started: 0 }, export.into())
}

fn young(export: &str) -> Key {
    (Process { pid: 2, started: Process::clock() }, export.into())
}

fn record(number: u64, first_use: Option<u64>) -> ProcessRecord {
    let grant = format!("{:016x}-0-{number:x}", 7).parse().unwrap();
    ProcessRecord {
        first_use: first_use.map(Index),
        ..ProcessRecord::new(grant, false, Default::default())
    }
}

#[tokio::test]
async fn a_process_keeps_its_grant_and_its_first_use_until_the_machine_restarts() {
    let machine = Machine::new();
    let records = machine.install();
    for first_use in [None, Some(4), Some(9), None] {
        records.clone().save(old("v"), record(3, first_use)).await.unwrap();
    }
    records.save(old("v"), record(10, None)).await.unwrap_err();
    machine.append("{\"pid\":");
    machine.restart_gateway().save(old("w"), record(5, None)).await.unwrap();

    let records = machine.restart_gateway();
    assert_eq!(records.standing(&old("v")), Standing::Recorded(record(3, Some(4))));
    assert_eq!(records.standing(&old("w")), Standing::Recorded(record(5, None)));
    assert_eq!(records.standing(&old("v/seat")), NEW);
    assert_eq!(machine.open(FolderPast::LaterRelease, "second").unwrap().standing(&old("v")), NEW);
}

#[test]
fn the_format_is_pinned_and_an_unknown_one_is_left_alone() {
    let machine = Machine::new();
    let text = r#"{"format":1,"boot":"first","since":9,"past":"without-grants"}
{"pid":2,"started":3,"export":"v","record":{"grant":{"volume":7,"id":{"era":0,"number":3}},"first_use":4,"is_inherited":false}}
"#;
    fs::write(machine.file(), text).unwrap();
    let standing =
        machine.restart_gateway().standing(&(Process { pid: 2, started: 3 }, "v".into()));
    assert_eq!(standing, Standing::Recorded(record(3, Some(4))));
    assert_eq!(fs::read_to_string(machine.file()).unwrap(), text.replace("without-grants", "lost"));

    fs::write(machine.file(), "{\"format\":2}\n").unwrap();
    assert!(
        machine
            .open(FolderPast::LaterRelease, "first")
            .is_err_and(|it| it.to_string().contains("format 2"))
    );
    assert_eq!(fs::read_to_string(machine.file()).unwrap(), "{\"format\":2}\n");
}

#[tokio::test]
async fn older_processes_are_refused_once_the_records_have_been_lost() {
    let losses: [fn(&Machine); 3] = [
        |machine| fs::remove_file(machine.file()).unwrap(),
        |machine| fs::write(machine.file(), "").unwrap(),
        |machine| machine.append("damage\n"),
    ];
    for lose in losses {
        let machine = Machine::new();
        machine.install().save(old("v"), record(3, None)).await.unwrap();
        lose(&machine);
        for records in [machine.restart_gateway(), machine.restart_gateway()] {
            assert_eq!(records.standing(&old("v")), Standing::Forgotten);
            assert_eq!(records.standing(&young("v")), NEW);
        }
    }
}

#[tokio::test]
async fn a_running_gateway_writes_a_file_that_has_been_removed_again() {
    let machine = Machine::new();
    let records = machine.install();
    records.clone().save(old("v"), record(3, None)).await.unwrap();
    fs::remove_file(machine.file()).unwrap();
    records.save(old("w"), record(4, None)).await.unwrap();
    assert_eq!(machine.restart_gateway().standing(&old("v")), Standing::Recorded(record(3, None)));
}

#[tokio::test]
async fn so_does_one_whose_clients_neither_come_nor_go() {
    let machine = Machine::new();
    let records = machine.install();
    let living = (Process::with_pid(std::process::id() as i32).unwrap(), "v".to_owned());
    records.clone().save(living.clone(), record(3, None)).await.unwrap();
    fs::remove_file(machine.file()).unwrap();
    records.sweep().await.unwrap();
    assert_eq!(machine.restart_gateway().standing(&living), Standing::Recorded(record(3, None)));
}

#[tokio::test]
async fn older_processes_are_refused_only_if_they_may_have_used_the_gateway() {
    for (folder, is_returning, expected) in [
        (FolderPast::Nothing, false, NEW),
        (FolderPast::Nothing, true, Standing::Forgotten),
        (FolderPast::Release0_3, true, Standing::Forgotten),
        // It has only listened on TCP so far.
        (FolderPast::LaterRelease, true, NEW),
    ] {
        let machine = Machine::new();
        let first = machine.open(folder, "first").unwrap();
        first.is_returning.set(is_returning).unwrap();
        first.save_past().await.unwrap();
        let second = machine.restart_gateway();
        second.is_returning.set(true).unwrap();
        for records in [first, second] {
            assert_eq!(records.standing(&old("v")), expected);
            assert_eq!(records.standing(&young("v")), NEW);
        }
    }
}

#[tokio::test]
async fn one_process_cannot_fill_the_table_and_leaves_nothing_once_it_has_ended() {
    let machine = Machine::new();
    let records = machine.install();
    for number in 0..PROCESS_RECORDS_MAX {
        records.table.borrow_mut().insert(Line::new(old(&format!("v/{number}")), record(1, None)));
    }
    records.clone().save(old("v"), record(2, None)).await.unwrap_err();
    let living = (Process::with_pid(std::process::id() as i32).unwrap(), "v".to_owned());
    records.clone().save(living.clone(), record(3, None)).await.unwrap();
    records.clone().save(old("v/0"), record(1, Some(4))).await.unwrap();

    // It has used a volume, so its records stay until the log has been told of its end.
    records.sweep().await.unwrap();
    assert_eq!(records.table.borrow().len, PROCESS_RECORDS_MAX + 1);
    records.unwatch(old("v").0);
    records.sweep().await.unwrap();
    assert_eq!(records.table.borrow().len, 1);
    assert_eq!(fs::read_to_string(machine.file()).unwrap().lines().count(), 2);
    assert_eq!(machine.restart_gateway().standing(&living), Standing::Recorded(record(3, None)));
}

#[tokio::test]
async fn a_guest_that_has_opened_no_disk_is_kept_for_as_long_as_it_runs() {
    let (machine, uuid) = (Machine::new(), rand::random::<u64>().to_string());
    let records = machine.install();
    for (guest, uuid) in [("runs".to_owned(), &*uuid), ("has failed".to_owned(), "other")] {
        let announcement = Announcement { guest, uuid: Some(uuid.into()), ..Default::default() };
        records.header.borrow_mut().guests.add(Guest::new(&announcement, false));
    }
    let mut shell = Command::new("sh");
    let shell = shell.args(["-c", "echo; read line", "-uuid", &uuid]);
    let mut guest = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    guest.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    records.find_overdue_guests(Duration::ZERO).await.unwrap();
    let records = machine.restart_gateway();
    assert!(records.guests().has(Process::with_pid(guest.id() as i32).unwrap()));
    assert!(records.guests().latest("has failed").is_none());
    guest.wait().unwrap();
}
