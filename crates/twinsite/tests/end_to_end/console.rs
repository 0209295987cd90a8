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

#[test]
fn the_console_command_takes_a_viewers_certificate_and_follows_the_active_manager() {
    let lab = Lab::up("--catalog etcd");
    lab.add_volume("v", "fares", "a", "1GiB");
    let managers = lab.manifest()["apis"].as_array().unwrap().clone();
    let by_tls =
        |api: &Value| api.as_str().unwrap().replace("http://127.0.0.1", "https://127.0.0.2");
    let apis = Vec::from_iter(managers.iter().map(by_tls)).join(",");
    let args = format!("--api {apis} --credential lab/credentials/viewer.pem console");
    let log = lab.path("console.log");
    let relay = Server::start(&mut lab.run(TWINSITE, &args), &log, "http://127.0.0.1:");
    assert_eq!(get(&format!("{}/console/overview", relay.url)).0, 401);

    let page = Browser::start(&lab);
    page.open(fs::read_to_string(log).unwrap().split_whitespace().last().unwrap());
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
