//! `docs/openapi.json` is what the manager serves, and is true of it.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Expect, Lab, MIB};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

/// Returns the status and the body. `token` names a file among the lab's credentials.
fn call(lab: &Lab, token: &str, method: &str, path: &str) -> (u16, Value) {
    let token = fs::read_to_string(lab.path(&format!("lab/credentials/{token}"))).unwrap();
    let url = lab.manifest()["api"].as_str().unwrap().to_owned() + path;
    let (method, token) = (method.to_uppercase(), token.trim());
    let args =
        format!("-s --noproxy * -w %{{http_code}} -X {method} --oauth2-bearer {token} {url}");
    let reply = lab.run("curl", &args).succeeds();
    let (body, status) = reply.split_at(reply.len() - 3);
    (
        status.parse().unwrap(),
        serde_json::from_str(body).unwrap_or_else(|_| panic!("{url}: {reply}")),
    )
}

fn committed() -> Value {
    serde_json::from_str(&fs::read_to_string(FILE).unwrap()).unwrap()
}

/// Only the embedded catalog has a single manager, which is sure to be the one that answers.
fn lab() -> Lab {
    Lab::up("--catalog embedded")
}

#[test]
fn the_committed_document_is_current() {
    let (_, served) = call(&lab(), "viewer-token", "get", "/v1/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(FILE, format!("{served:#}\n")).unwrap();
    }
    assert!(served == committed(), "the API has changed: run this with UPDATE_OPENAPI=1");
}

#[test]
fn every_operation_exists_admits_whom_it_says_and_answers_as_it_says() {
    let (lab, document) = (lab(), committed());
    // Much of a reply is null until something is wrong.
    lab.add_volume("v", "g", "a", "1MiB");
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, MIB);
    lab.admin("resync pause").succeeds();
    lab.control("heal").succeeds();
    lab.wait_for_resync_state("g", "paused");

    let check = |operation: &Value, (status, body): (u16, Value)| {
        let responses = &operation["responses"];
        let response = &responses[if status == 200 { "200" } else { "default" }];
        let schema = &response["content"]["application/json"]["schema"];
        assert!(!schema.is_null(), "{status} from {operation}");
        let whole = json!({"allOf": [schema], "components": document["components"]});
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:reply", whole).unwrap();
        let index = compiler.compile("urn:reply", &mut schemas).unwrap();
        schemas.validate(&body, index).unwrap_or_else(|error| panic!("{error:#}\n{body}"));
    };
    let mut tried = 0;
    for (template, item) in document["paths"].as_object().unwrap() {
        let path =
            template.replace("{group}", "g").replace("{volume}", "v").replace(['{', '}'], "");
        for (method, operation) in item.as_object().unwrap().iter().filter(|it| it.1.is_object()) {
            let reply = call(&lab, "viewer-token", method, &path);
            let expected = match operation["security"][0]["certificate"][0].as_str().unwrap() {
                "admin" | "operator" => 403,
                _ if operation["requestBody"].is_null() => 200,
                _ => 400,
            };
            assert_eq!(reply.0, expected, "{method} {path}: {}", reply.1);
            check(operation, reply);
            if expected == 403 {
                // With no body and unknown names it is harmless, and only a handler answers in JSON.
                check(operation, call(&lab, "token", method, &template.replace(['{', '}'], "")));
            }
            tried += 1;
        }
    }
    assert!(tried >= 30, "{tried}");
}

#[test]
fn every_operation_refuses_an_unknown_option_and_an_unknown_field() {
    let lab = lab();
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("snapshot create snapshot --group g").succeeds();
    let body = "-H content-type:application/json -d";
    for (template, item) in committed()["paths"].as_object().unwrap() {
        let path =
            template.replace("{group}", "g").replace("{volume}", "v").replace(['{', '}'], "");
        for (method, _) in item.as_object().unwrap().iter().filter(|it| it.1.is_object()) {
            let (status, reply) = call(&lab, "token", method, &format!("{path}?pretend=true"));
            assert_eq!(status, 400, "{method} {path}: {reply}");
            assert_eq!(reply["error"], r#"this request has no option "pretend""#);
            let (status, reply) =
                call(&lab, "token", method, &format!(r#"{path} {body} {{"pretend":true}}"#));
            assert_eq!(status, 400, "{method} {path}: {reply}");
        }
    }
    let snapshot = format!("/v1/groups/g/snapshots/snapshot {body} {{}}");
    assert_eq!(call(&lab, "token", "delete", &snapshot).0, 200);
    assert_eq!(call(&lab, "token", "delete", "/v1/volumes/v?purge=true&dry_run=true").0, 400);
    assert_eq!(call(&lab, "token", "delete", "/v1/volumes/v?purge=true").0, 200);
}

#[test]
fn a_misspelt_field_is_refused_and_lists_take_a_limit() {
    let lab = lab();
    let create = |body: Value| {
        let (api, pem) = (lab.manifest()["tls_api"].clone(), "lab/credentials/admin.pem");
        let args = format!(
            "-s --noproxy * --cert {pem} --cacert {pem} -H content-type:application/json -d {body}"
        );
        lab.run("curl", &args).arg(format!("{}/v1/groups", api.as_str().unwrap())).succeeds()
    };
    assert!(create(json!({"name": "g", "perfer": "b"})).contains("no field"));
    for name in ["g", "h"] {
        assert!(create(json!({"name": name})).contains(r#""prefer_auto":true"#));
    }
    let count = |path| call(&lab, "viewer-token", "get", path).1.as_array().unwrap().len();
    assert_eq!(["/v1/groups", "/v1/groups?limit=1", "/v1/events?limit=1"].map(count), [2, 1, 1]);
}
