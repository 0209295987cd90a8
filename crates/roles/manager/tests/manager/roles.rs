//! Each kind of credential tries every route that is beyond its rights.

use serde_json::{Value, json};
use twinsite_api::admin::GroupOptions;

use crate::deployment::*;
use crate::raw::Raw;

/// Group `g` is the limited callers' own. All that is not theirs has `other` in its name.
fn two_groups() -> (Deployment, Raw) {
    let lab = Deployment::with_volume(GroupOptions::default());
    let admin = Raw::new(&lab, "admin");
    lab.create_group("others", GroupOptions::default()).unwrap();
    for (name, group) in [("otherv", "others"), ("othergone", "others"), ("gone", "g")] {
        admin.succeeds(
            "POST /v1/volumes",
            &json!({"name": name, "group": group, "size_bytes": MIB}),
        );
    }
    for name in ["othergone", "gone"] {
        admin.succeeds(&format!("DELETE /v1/volumes/{name}"), &Value::Null);
    }
    let add = json!({"change": {"add": {"hosts": ["host"], "unheard": true}}});
    admin.succeeds("POST /v1/host-sets/set", &add);
    admin.succeeds("POST /v1/host-sets/set", &json!({"change": {"attach": {"groups": null}}}));
    (lab, admin)
}

/// Each route with its permission, aimed at this group and its volumes.
fn routes(admin: &Raw, [group, volume, deleted]: [&str; 3]) -> Vec<(String, Value)> {
    let document = admin.succeeds("GET /v1/openapi.json", &Value::Null);
    let mut routes = Vec::new();
    for (template, item) in document["paths"].as_object().unwrap() {
        let volume = if template.contains("deleted-volumes") { deleted } else { volume };
        let path = template.replace("{group}", group).replace("{volume}", volume);
        for (method, operation) in item.as_object().unwrap().iter().filter(|it| it.1.is_object()) {
            let route = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            assert!(operation["x-permission"].is_object(), "{route} names no permission");
            routes.push((route, operation["x-permission"].clone()));
        }
    }
    assert!(routes.len() > 70, "{}", routes.len());
    routes
}

fn catalog(admin: &Raw) -> Value {
    ["volumes", "deleted-volumes", "host-sets", "snapshots"]
        .map(|it| admin.succeeds(&format!("GET /v1/{it}"), &Value::Null))
        .into()
}

#[track_caller]
fn assert_denied(caller: &Raw, route: &str, body: &Value) {
    let (status, reply) = caller.send(route, body);
    assert_eq!(status, 403, "{route} {body}: {reply}");
    assert!(!reply.to_string().contains("others"), "{route}: {reply}");
}

#[test]
fn each_role_is_denied_every_route_above_it() {
    let (lab, admin) = two_groups();
    let before = catalog(&admin);
    // These words are the test's own, so that a wrong permission in the table fails it.
    let is_for_admins = |route: &str| {
        let words = ["promote", "/catalog", "POST /v1/credentials", "finalize", "diverged/"];
        let deletions = ["/deleted-volumes/", "/nodes/", "/diverged", "/credentials/"];
        words.iter().any(|it| route.contains(it))
            || route.starts_with("DELETE") && deletions.iter().any(|it| route.contains(it))
    };
    let harmless = ["POST /v1/wait/in-sync", "POST /v1/commands"];
    for (route, permission) in routes(&admin, ["g", "v", "gone"]) {
        let mut denied = vec!["host", "manager", "joiner", "gateway/a/9", "node/a/9", "witness/9"];
        if !route.starts_with("GET") && !harmless.contains(&&*route) || is_for_admins(&route) {
            denied.extend(["viewer", "viewer/g"]);
        }
        if is_for_admins(&route) || permission["right"] == "administer" {
            denied.extend(["operator", "operator/g", "operator/*"]);
        }
        for rights in denied.into_iter().filter(|_| route != "GET /v1/standing") {
            assert_denied(&Raw::new(&lab, rights), &route, &Value::Null);
        }
    }
    for rights in ["operator", "operator/g"] {
        let operator = Raw::new(&lab, rights);
        for route in [
            "DELETE /v1/volumes/v?purge=true",
            "DELETE /v1/volumes/v?force=true&%70urge=true",
            "DELETE /v1/volumes/v?purge=false&purge=true",
            "DELETE /v1/groups/g/snapshots/s?accept_data_loss=true",
            "HEAD /v1/catalog",
        ] {
            assert_denied(&operator, route, &Value::Null);
        }
    }
    assert_eq!(catalog(&admin), before);
}

#[test]
fn a_limited_credential_neither_changes_nor_sees_another_group() {
    let (lab, admin) = two_groups();
    // `status` names a volume that has a host at an unknown site.
    for host in [lab.client.roles().unwrap().gateways.remove(0).name, "unheard".into()] {
        lab.client.attach(&name("otherv"), &name(&host)).unwrap();
    }
    let (before, operator) = (catalog(&admin), Raw::new(&lab, "operator/g,new-*"));
    let row =
        |group| json!({"group": group, "volume": group, "size_bytes": MIB, "prefer_site": "a"});
    for (route, permission) in routes(&admin, ["others", "otherv", "othergone"]) {
        let bodies = match permission["reach"].as_str().unwrap() {
            "cluster" | "path" => vec![Value::Null],
            "body-group" => vec![json!({"group": "others"}), json!(["w", "others", MIB, "auto"])],
            "new-group" => vec![json!({"name": "stray"}), json!({"name": "stray", "group": "g"})],
            "groups" => vec![json!({"names": ["g", "others"]})],
            "volumes" => vec![json!({"names": ["v", "otherv"]})],
            "rows" => vec![json!({"rows": [row("new-1"), row("others")]})],
            "host-set" => vec![
                json!({"change": {"detach": {"groups": ["g", "others"]}}}),
                json!({"change": {"detach": {"groups": null}}}),
                json!({"change": {"remove": {"hosts": ["host"]}}}),
            ],
            _ => {
                for caller in [&operator, &Raw::new(&lab, "viewer/g")] {
                    let (status, reply) = caller.send(&route, &Value::Null);
                    assert!(status == 200 || !route.starts_with("GET"), "{route}: {reply}");
                    let text = reply.to_string();
                    let shows = ["\"others", "otherv", "othergone"].map(|it| text.contains(it));
                    assert_eq!(shows, [false; 3], "{route}: {text}");
                }
                Vec::new()
            }
        };
        bodies.iter().for_each(|body| assert_denied(&operator, &route, body));
    }
    assert_denied(&operator, "GET /console/overview", &Value::Null);
    assert_denied(&operator, "GET /v1/events?group=others", &Value::Null);
    assert_denied(&operator, "GET /v1/groups/%6fthers", &Value::Null);
    let (status, taken) = operator.send("POST /v1/volumes/v/rename", &json!({"name": "otherv"}));
    assert!(status == 409 && !taken.to_string().contains("others"), "{taken}");
    assert_eq!(catalog(&admin), before);
}

#[test]
fn a_limited_operator_manages_its_own_groups_but_purges_nothing_by_deleting_one() {
    let (lab, admin) = two_groups();
    let operator = Raw::new(&lab, "operator/g,new-*");
    let row = json!({"group": "new-1", "volume": "w", "size_bytes": MIB, "prefer_site": "a"});
    for (route, body) in [
        ("POST /v1/import", json!({"rows": [row]})),
        ("POST /v1/groups", json!({"name": "new-2"})),
        ("DELETE /v1/groups/new-2", Value::Null),
        ("POST /v1/host-sets/set", json!({"change": {"detach": {"groups": ["g"]}}})),
        ("POST /v1/bulk/set-volumes", json!({"names": ["v", "w"], "access": "shared"})),
        ("POST /v1/deleted-volumes/gone/undelete", json!({})),
        ("POST /v1/wait/in-sync", json!({"timeout_ms": 60_000})),
        ("DELETE /v1/volumes/w?force=true&purge=false", Value::Null),
    ] {
        operator.succeeds(route, &body);
    }
    assert_denied(&operator, "DELETE /v1/groups/new-1", &Value::Null);
    assert_eq!(lab.client.deleted_volumes(Some(&name("new-1"))).unwrap().len(), 1);
    admin.succeeds("DELETE /v1/groups/new-1", &Value::Null);
}
