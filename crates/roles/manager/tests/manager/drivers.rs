//! What a platform's driver needs of the API, with a credential that is limited to its own groups.

use serde_json::{Value, json};
use twinsite_api::admin::GroupOptions;

use crate::deployment::*;
use crate::raw::Raw;

const NONE: &Value = &Value::Null;

fn deployment() -> (Deployment, Raw) {
    let lab = Deployment::with_volume(GroupOptions::default());
    let driver = Raw::new(&lab, "operator/own-*");
    driver.succeeds("POST /v1/groups", &json!({"name": "own-1"}));
    (lab, driver)
}

fn volume(name: &str, group: &str, size_bytes: u64) -> Value {
    json!({"name": name, "group": group, "size_bytes": size_bytes})
}

#[track_caller]
fn assert_code(caller: &Raw, route: &str, body: &Value, status: u16, code: &str) {
    let (got, reply) = caller.send(route, body);
    assert_eq!((got, reply["code"].as_str()), (status, Some(code)), "{route} {body}: {reply}");
}

fn names(list: Value) -> Vec<String> {
    list.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn errors_have_codes() {
    let (lab, driver) = deployment();
    driver.succeeds("POST /v1/volumes", &volume("w", "own-1", MIB));
    for (route, body, status, code) in [
        ("GET /v1/groups/own-2", NONE, 404, "no-such-group"),
        ("GET /v1/volumes/x", NONE, 404, "no-such-volume"),
        ("DELETE /v1/groups/own-1/snapshots/s", NONE, 404, "no-such-snapshot"),
        ("DELETE /v1/hosts/h", NONE, 404, "no-such-host"),
        ("DELETE /v1/volumes/w/hosts/h", NONE, 404, "not-attached"),
        ("DELETE /v1/groups/own-1", NONE, 409, "in-use"),
        ("POST /v1/volumes", &volume("w", "own-1", MIB), 409, "exists"),
        ("POST /v1/volumes", &volume("x", "own-1", 1), 400, "invalid"),
        ("GET /v1/volumes/v", NONE, 403, "forbidden"),
    ] {
        assert_code(&driver, route, body, status, code);
    }
    let admin = Raw::new(&lab, "admin");
    assert_code(&admin, "GET /v1/nothing", NONE, 404, "not-found");
    assert_code(&admin, "POST /v1/load-balancing", &json!([null, null]), 400, "invalid");
    assert_code(&admin, "PUT /v1/volumes", NONE, 405, "wrong-method");
    // A field may be sent with its default, and a misspelt one still may not.
    let rollback = |field: &str| json!({"snapshot": "s", field: null});
    assert_code(
        &driver,
        "POST /v1/groups/own-1/rollback",
        &rollback("date"),
        404,
        "no-such-snapshot",
    );
    assert_code(&driver, "POST /v1/groups/own-1/rollback", &rollback("data"), 400, "invalid");
}

#[test]
fn a_creation_can_be_repeated_but_not_changed() {
    let (_lab, driver) = deployment();
    for (path, body, others) in [
        ("groups", json!({"name": "own-2"}), vec![json!({"name": "own-2", "resume": "manual"})]),
        (
            "volumes",
            volume("w", "own-1", MIB),
            vec![
                volume("w", "own-2", MIB),
                volume("w", "own-1", 2 * MIB),
                volume("v", "own-1", MIB),
            ],
        ),
    ] {
        let route = format!("POST /v1/{path}?exist_ok=true");
        let replies = std::thread::scope(|scope| {
            [(); 3]
                .map(|()| scope.spawn(|| driver.succeeds(&route, &body)))
                .map(|it| it.join().unwrap())
        });
        assert!(
            replies.iter().all(|it| it["id"] == replies[0]["id"] && it["pending"] != true),
            "{replies:?}"
        );
        assert_code(&driver, &format!("POST /v1/{path}"), &body, 409, "exists");
        others.iter().for_each(|it| assert_code(&driver, &route, it, 409, "exists"));
    }
}

#[test]
fn labels_outlast_a_rename_and_choose_what_is_listed_in_pages() {
    let (_lab, driver) = deployment();
    driver.succeeds("POST /v1/groups", &json!({"name": "own-1-b"}));
    for (name, group) in [("d", "own-1"), ("b", "own-1"), ("a", "own-1-b"), ("c", "own-1-b")] {
        driver.succeeds("POST /v1/volumes", &volume(name, group, MIB));
    }
    let label = |path: &str, labels: Value| {
        driver.send(&format!("POST /v1/{path}/labels"), &json!({"labels": labels}))
    };
    label("volumes/a", json!({"owner": "Zoë <b>=1", "tier": "gold"}));
    assert_eq!(
        label("volumes/a", json!({"tier": null})).1["labels"],
        json!({"owner": "Zoë <b>=1"})
    );
    label("volumes/d", json!({"owner": "ann"}));
    label("groups/own-1-b", json!({"owner": "ann"}));
    assert_eq!(label("volumes/a", json!({"owner": "two\nlines"})).0, 400);
    assert_eq!(
        label("volumes/a", Value::from_iter((0..32).map(|it| (format!("k{it}"), "")))).0,
        400
    );
    assert_eq!(label("volumes/v", json!({"owner": "ann"})).0, 403);
    driver.succeeds("POST /v1/volumes/d/rename", &json!({"name": "e"}));

    let list = |query: &str| names(driver.succeeds(&format!("GET /v1/{query}"), NONE));
    assert_eq!(list("volumes?label=owner"), ["e", "a"]);
    assert_eq!(list("volumes?label=owner=ann"), ["e"]);
    assert_eq!(list("groups?label=owner=ann"), ["own-1-b"]);
    assert_eq!(list("volumes?after=&limit=3"), ["b", "e", "a"]);
    driver.succeeds("DELETE /v1/volumes/a", NONE);
    assert_eq!(list("volumes?after=own-1-b/a&limit=3"), ["c"]);
    assert_eq!(list("groups?after=own-1"), ["own-1-b"]);
    assert_code(&driver, "GET /v1/volumes?after=a/b/c", NONE, 400, "invalid");
}
