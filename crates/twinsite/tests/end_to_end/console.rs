//! The web console, in a real browser.

use std::fs;

use serde_json::Value;

use crate::harness::web::{Server, agent, get};
use crate::harness::{Browser, CRAWL, Expect, Lab, Load, MIB, SMALL_JOURNAL, TWINSITE, eventually};

const HEADLINE: &str = ".notice:first-child strong";

/// Starts a lab, and returns the address that it prints for the console.
fn lab_and_address() -> (Lab, String) {
    let lab = Lab::unstarted();
    let said = lab.control(&format!("up --detach {SMALL_JOURNAL}")).succeeds();
    let line = said.lines().find_map(|line| line.trim().strip_prefix("console")).unwrap();
    (lab, line.trim().to_owned())
}

#[test]
fn it_follows_a_cut_from_the_split_to_the_end_of_the_resync() {
    let (lab, address) = lab_and_address();
    lab.add_volume("v", "fares", "a", "1GiB");
    lab.add_volume("w", "dispatch", "b", "1GiB");
    lab.admin("group limit fares --iops 90000").succeeds();
    let load = Load::start(&lab, "a", "v");
    let page = Browser::start(&lab);
    page.open(&address);
    page.wait_for(HEADLINE, "All is well");
    page.wait_for("#link", "Link up");
    page.wait_for("#link", "s round trip");
    page.wait_for("#witness", "Up");
    page.wait_for("#site-b", "Serves 2 of 2 groups");
    page.wait_for(".plot:first-child .legend", "ms");
    eventually("every plot has a line", || {
        page.evaluate("document.querySelectorAll('.plot:has(path[d*=L])').length") == 4
    });
    assert_eq!(page.evaluate("location.hash"), "", "the token stays in the address bar");

    lab.split(&[("fares", "a"), ("dispatch", "b")]);
    lab.fill("b", "w", 0, 64 * MIB);
    page.wait_for(HEADLINE, "The link between the sites is down");
    page.wait_for("#link", "Link down");
    page.wait_for("#site-a", "Serves 1 of 2 groups");
    page.wait_for("#risk", "only at b 64 MiB");
    page.wait_for("#rows", "single-site");
    page.wait_for(
        "#volume-rows tr:first-child",
        "open at a-gateway-0 · its group is limited to 90000 IOPS",
    );
    assert!(lab.admin("volume show v").succeeds().contains("limit: 90000 IOPS for the group"));
    eventually("its latency is shown", || {
        lab.admin("volume show v").succeeds().contains("writes take")
    });
    page.wait_for("#volume-rows tr:first-child", " ms\t");
    page.wait_for("#space", "a resync needs");
    page.type_into("#volume-search", "DISP");
    page.wait_for("#volume-rows tr:only-child", "w\tdispatch\t64 MiB\t1 GiB");
    page.wait_for("#events", "site b carries on alone");

    load.wait_for_writes();
    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    page.wait_for("#rows", "resyncing");
    page.wait_for("#resync", "to go, about");
    page.wait_for("#resync", " of 2 groups in sync");
    page.wait_for("#resync", "capped at 128 KiB/s");

    lab.admin("resync cap none").succeeds();
    lab.wait_in_sync();
    page.wait_for(HEADLINE, "All is well");
    page.wait_for("#risk", "None");
    lab.admin("snapshot create nightly --group dispatch").succeeds();
    page.wait_for("#snapshot-rows", "nightly\tdispatch");
    assert!(lab.admin("volume show w").succeeds().contains("the newest being nightly"));
    lab.admin("group rollback dispatch --to nightly").succeeds();
    page.wait_for("#snapshot-rows", "what the rollback to nightly replaced");
    lab.admin("snapshot lock nightly --group dispatch --until 1d").succeeds();
    lab.admin("snapshot schedule set weekly --group fares --every 7d --keep 4").succeeds();
    lab.admin("volume delete w --force").succeeds();
    page.wait_for("#snapshot-rows", "locked until");
    page.wait_for("#schedule-rows", "weekly\tfares\tevery 7days, keep 4");
    page.wait_for("#deleted-rows", "w\tdispatch\t64 MiB");
    load.finish(&lab);

    lab.admin("maintenance begin b").succeeds();
    lab.control("stop b-node-0").succeeds();
    page.wait_for("#link", "Link unused");
    page.wait_for("#site-b", "b-node-0: maintenance");
    page.wait_for(HEADLINE, "Under maintenance");

    assert_eq!(page.complaints(), Vec::<Value>::new());
    let origins = "performance.getEntriesByType('resource').map(it => new URL(it.name).origin)";
    assert_eq!(page.evaluate(&format!("{origins}.every(it => it === location.origin)")), true);
}

#[test]
fn it_names_each_failure_and_never_passes_old_news_for_new() {
    let (lab, address) = lab_and_address();
    lab.add_volume("v", "fares", "a", "1GiB");
    let page = Browser::start(&lab);
    page.open(&address);
    for (fault, remedy, headline) in [
        ("kill witness-0", "start witness-0", "No witness"),
        ("kill b-gateway-0", "start b-gateway-0", "Silent: b-gateway-0"),
        ("kill b-node-0", "start b-node-0", "Silent: b-node-0"),
        ("cut b witness-0", "heal", "Site b cannot reach the witness"),
        ("cut b manager-0", "heal", "The manager does not hear from site b"),
        ("kill a", "start a", "Site a is down or cut off"),
        ("kill b", "start b", "Site b is down or cut off"),
        ("pause manager-0", "resume manager-0", "No news from the manager"),
        ("kill manager-0", "start manager-0", "No news from the manager"),
    ] {
        lab.wait_in_sync();
        page.wait_for(HEADLINE, "All is well");
        lab.control(fault).succeeds();
        page.wait_for(&format!("{HEADLINE}, #stale"), headline);
        lab.control(remedy).succeeds();
    }

    page.wait_for(HEADLINE, "All is well");
    lab.control("cut a witness").succeeds();
    lab.control("cut b witness").succeeds();
    page.wait_for(HEADLINE, "The manager hears from neither site");
    page.wait_for("#link", "No news of the link");
    page.wait_for("#risk", "Unknown");
    lab.control("heal").succeeds();

    lab.wait_in_sync();
    lab.control("disk-fault b-node-0 hang").succeeds();
    lab.fill("a", "v", 0, MIB);
    page.wait_for("#site-b", "b-node-0: disk stalled");
    page.wait_for(HEADLINE, "A disk is full or has hung");
    lab.control("disk-fault b-node-0 none").succeeds();

    lab.split(&[("fares", "a")]);
    lab.fill("a", "v", 0, MIB);
    page.wait_for("#risk", "only at a 1 MiB");
    lab.control("kill a").succeeds();
    page.wait_for(HEADLINE, "Unavailable: 1 group");
    page.wait_for("#notices code", "twinsite group promote fares");
    page.wait_for("#risk", "only at a 1 MiB");
}

#[test]
fn it_shows_nothing_without_a_token() {
    let (lab, address) = lab_and_address();
    let (front, token) = address.split_once("#token=").unwrap();
    assert_eq!(get(&format!("{front}console/overview")).0, 401);
    let change = agent().post(format!("{front}v1/rebalance"));
    let refusal = change.header("authorization", format!("Bearer {token}")).send_empty().unwrap();
    assert_eq!(refusal.status(), 403, "the token that the lab prints is an admin's");

    let page = Browser::start(&lab);
    page.open(front);
    page.wait_for("#sign-in", "Paste a token");
    page.type_into("#token", "a-guess\n");
    page.wait_for("#sign-in", "did not accept");
    assert_eq!(page.text("main"), "");
    page.type_into("#token", &format!("{token}\n"));
    page.wait_for("#notices", "There are no groups yet");
}

/// Runs `twinsite console` with these global options, and returns it with the address that it prints.
fn relay(lab: &Lab, options: &str, port: &str) -> (Server, String) {
    let (args, log) = (format!("{options} console --port {port}"), lab.path("console.log"));
    let relay = Server::start(&mut lab.run(TWINSITE, &args), &log, "http://127.0.0.1:");
    let address =
        || fs::read_to_string(&log).unwrap().split_whitespace().last().unwrap().to_owned();
    eventually("it has printed its token", || fs::read_to_string(&log).unwrap().ends_with('\n'));
    (relay, address())
}

#[test]
fn no_key_token_or_restart_makes_the_old_or_the_unknown_look_well() {
    let (lab, address) = lab_and_address();
    lab.add_volume("v", "fares", "a", "1GiB");
    let page = Browser::start(&lab);
    page.open(&address);
    page.wait_for(HEADLINE, "All is well");

    lab.control("pause manager-0").succeeds();
    eventually("the page turns stale although each key asks anew", || {
        page.type_into("#search", "x\u{e003}");
        page.text("#pulse") == "Not live"
    });
    page.evaluate("scrollTo(0, document.body.scrollHeight)");
    let in_view =
        "scrollY > 0 && document.querySelector('#stale').getBoundingClientRect().top >= 0";
    assert_eq!(page.evaluate(in_view), true);
    lab.control("resume manager-0").succeeds();
    page.wait_for("#pulse", "Live");
    // A key that is held down comes more often than a browser lets a page change its address.
    page.type_into("#search", &format!("{}far", "x\u{e003}".repeat(120)));
    page.reload();
    page.wait_for("#rows", "fares");
    assert_eq!(page.evaluate("document.querySelector('#search').value"), "far");

    let shortened = &address[..address.len() - 9];
    for wrong in [shortened.to_owned(), format!("{shortened}…")] {
        page.open(&wrong);
        page.wait_for("#sign-in", "did not accept");
        assert_eq!(page.text("header, main").trim(), "twinsite");
        assert_eq!(page.evaluate("document.title"), "Sign in · twinsite");
        page.type_into("#token", &format!("{address}\n"));
        page.wait_for(HEADLINE, "All is well");
    }

    for cut in ["b", "a"] {
        lab.control(&format!("cut {cut} manager-0")).succeeds();
        page.wait_for(&format!("#site-{cut}"), "Silent");
        page.wait_for("#filters", "1 unknown");
        page.wait_for("#resync", "Unknown");
        page.wait_for("#risk", "Unknown");
        page.wait_for("#volume-rows", "its group's state is unknown");
        assert!(!page.text("main").contains("unavailable"), "{}", page.text("main"));
    }
    lab.control("heal").succeeds();
    lab.wait_in_sync();

    for step in ["kill a-gateway-0", "kill b", "kill manager-0", "start manager-0"] {
        lab.control(step).succeeds();
    }
    page.wait_for("main:not(.stale) #site-a", "0 of 1 gateway");
    page.wait_for("#site-a", "a-gateway-0: silent");
    page.wait_for("#site-a .figure.warning", "Serves 1 of 1 group");
    page.wait_for("#space", "Site b\nspace unknown");

    page.click("#sign-out");
    page.wait_for("#sign-in", "Paste a token");
    assert_eq!(page.evaluate("sessionStorage.length"), 0);
}

#[test]
fn the_slow_and_the_endangered_come_first_and_open_to_their_details() {
    let (lab, address) = lab_and_address();
    let long = "w".repeat(63);
    let rows = String::from_iter((0..60).map(|it| format!("g{it:02},v{it:02},1048576,a\n")));
    let rows = format!("{rows}{long},{long},{},a\nzz,slow,{0},a\n", 64 * MIB);
    fs::write(lab.path("fleet.csv"), format!("group,volume,size_bytes,prefer_site\n{rows}"))
        .unwrap();
    for step in ["import fleet.csv", "attach slow --host b-gateway-0", "limit slow --iops 10"] {
        lab.admin(&format!("volume {step}")).succeeds();
    }
    lab.admin("snapshot create monday --group zz").succeeds();
    lab.wait_in_sync();
    let loads = [&long, "slow"].map(|volume| Load::start(&lab, "a", volume));
    let page = Browser::start(&lab);
    page.resize(1280, 900);
    page.open(&address);

    page.wait_for("#volume-rows tr:first-child", &long);
    for (table, rows, slowest) in [("#volumes", "#volume-rows", "slow"), ("#groups", "#rows", "zz")]
    {
        for (order, first) in
            [("write-latency", slowest), ("read-latency", slowest), ("bytes", &long)]
        {
            page.click(&format!("{table} [data-order={order}]"));
            page.wait_for(&format!("{table} [aria-sort][data-order={order}]"), "p");
            page.wait_for(&format!("{rows} tr:first-child td:first-child"), first);
        }
        let frame = format!("document.querySelector('{table} .scroll')");
        assert_eq!(page.evaluate(&format!("{frame}.scrollWidth <= {frame}.clientWidth")), true);
        page.click(&format!("{table} [data-order='']"));
    }
    page.click("#volumes [data-order=write-latency]");
    page.wait_for("#volume-rows tr:first-child td:first-child", "slow");
    page.click("#volume-rows tr:first-child [data-open=volume]");
    for words in ["a-node-0: in sync", "b-gateway-0", "10 IOPS", "monday", "ms at worst"] {
        page.wait_for("#details", words);
    }
    for load in loads {
        load.finish(&lab);
    }
    lab.run("qemu-io", "-f raw -c").args(["write 0 4k", &lab.socket_uri("a", "slow")]).succeeds();
    page.wait_for("#details", "held at a-gateway-0 (disconnected)");
    page.click("#details [data-open=group]");
    page.wait_for("#details", "Group zz");
    page.click("#details-close");

    // Progress goes by bytes, although all groups but one have nothing to copy.
    lab.split(&[("zz", "a"), (&long, "a")]);
    lab.fill("a", &long, 0, 32 * MIB);
    page.wait_for("#rows tr:first-child", &long);
    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    page.wait_for("#resync", "61 of 62 groups in sync");
    let progress = page.evaluate("document.querySelector('#resync progress').position");
    assert!(progress.as_f64() < Some(0.5), "{progress}");

    lab.control("cut a b").succeeds();
    page.wait_for("#filters", "62 single-site");
    lab.control("kill a").succeeds();
    page.wait_for("#filters", "62 unavailable");
    page.wait_for("#rows tr:first-child", &long);
    page.wait_for("#notices", &format!("twinsite group promote {long} --site b"));
    page.wait_for("#notices", "twinsite group promote --all --site b");
    page.wait_for("#volume-rows tr:first-child", "its group is unavailable");
    lab.admin("group promote --all --site b --accept-data-loss").succeeds();
    page.wait_for("#events", "for example");
    page.wait_for("#events", "site a carries on alone");
    page.type_into("#event-search", "monday");
    page.wait_for("#event-rows li:only-child", "monday");

    for step in ["heal", "start a"] {
        lab.control(step).succeeds();
    }
    lab.admin("resync cap none").succeeds();
    page.wait_for("#filters", "62 in-sync");
    page.wait_for("#rows tr:first-child", "that a promotion gave up");
    assert_eq!(page.complaints(), Vec::<Value>::new());
}

#[test]
fn the_console_command_takes_a_viewers_certificate_and_follows_the_active_manager() {
    let lab = Lab::up("--catalog etcd");
    lab.add_volume("v", "fares", "a", "1GiB");
    let managers = lab.manifest()["apis"].as_array().unwrap().clone();
    let by_tls =
        |api: &Value| api.as_str().unwrap().replace("http://127.0.0.1", "https://127.0.0.2");
    let apis = Vec::from_iter(managers.iter().map(by_tls)).join(",");
    let (relay, address) =
        relay(&lab, &format!("--api {apis} --credential lab/credentials/viewer.pem"), "0");
    assert_eq!(get(&format!("{}/console/overview", relay.url)).0, 401);

    let page = Browser::start(&lab);
    page.open(&address);
    page.wait_for(HEADLINE, "All is well");
    lab.control("kill witness").succeeds();
    page.wait_for("main:not(.stale) #notices", "No witness");
    page.wait_for("#site-a", "Serves 1 of 1 group");
}

#[test]
fn twelve_thousand_groups_are_searched_and_paged_by_the_manager() {
    let (lab, address) = lab_and_address();
    let row = |index: usize| format!("db-{index:05},v{index},1048576,{}\n", ["a", "b"][index % 2]);
    let rows = String::from_iter((0..12_000).map(row));
    fs::write(lab.path("fleet.csv"), format!("group,volume,size_bytes,prefer_site\n{rows}"))
        .unwrap();
    lab.admin("volume import fleet.csv").succeeds();
    lab.wait_in_sync();

    let page = Browser::start(&lab);
    page.open(&address);
    page.wait_for("#filters", "12,000 in-sync");
    page.wait_for("#shown", "1 to 50 of 12,000");
    page.click("#volume-next");
    page.wait_for("#volume-shown", "51 to 100 of 12,000");
    page.click("#next");
    page.wait_for("#shown", "51 to 100 of 12,000");
    page.type_into("#search", "DB-1199");
    page.wait_for("#shown", "1 to 10 of 10");
    page.wait_for("#rows", "db-11999");
    page.click("#filters .good");
    page.wait_for("#filters [aria-pressed=true]", "in-sync");

    lab.control("cut a b").succeeds();
    page.wait_for("#filters", "12,000 single-site");
    page.wait_for("#shown", "No such group");
    page.wait_for("#site-b", "Serves 6,000 of 12,000 groups");
    let sizes = "performance.getEntriesByType('resource').map(it => it.decodedBodySize)";
    let largest = page.evaluate(&format!("Math.max(...{sizes})")).as_u64().unwrap();
    assert!((1..MIB / 2).contains(&largest), "an answer had {largest} bytes");
}
