//! What a caller has asked for, in the words of the audit trail: short, printable and without secrets.

use std::fmt;
use std::sync::OnceLock;

use serde::Deserialize;
use serde_json::Value;
use twinsite_api::Name;

/// The most characters that are kept of the path, and of each field of the body.
const PART_LEN_MAX: usize = 300;
/// The same for all fields together, and for an error.
pub(crate) const TEXT_LEN_MAX: usize = 900;

/// A field or an option whose name has one of these words is recorded without its value.
const SECRET_WORDS: [&str; 5] = ["key", "secret", "token", "password", "psk"];
const WITHHELD: &str = "(withheld)";

pub(crate) struct Request {
    pub address: String,
    line: String,
    fields: OnceLock<String>,
    group: OnceLock<Name>,
}

impl Request {
    pub(crate) fn new(address: String, method: &str, path: &str, query: Option<&str>) -> Request {
        let option = |text: &str| match text.split_once('=') {
            Some((name, _)) if is_secret(name) => format!("{name}={WITHHELD}"),
            _ => text.to_owned(),
        };
        let options = query.map(|it| Vec::from_iter(it.split('&').map(option)).join("&"));
        let options = options.map_or(String::new(), |it| format!("?{it}"));
        let line = printable(&format!("{method} {path}{options}"), PART_LEN_MAX);
        Request { address, line, fields: OnceLock::new(), group: OnceLock::new() }
    }

    pub(crate) fn set_body(&self, body: &Value) {
        if let Ok(group) = Name::deserialize(&body["group"]) {
            self.set_group(&group);
        }
        self.fields.get_or_init(|| {
            let Value::Object(fields) = without_secrets(body) else { return String::new() };
            let fields = fields.iter().filter(|(_, value)| !value.is_null());
            let mut fields = Vec::from_iter(
                fields.map(|(name, value)| printable(&format!(" {name}={value}"), PART_LEN_MAX)),
            );
            // A caller cannot hide a flag behind long fields.
            fields.sort_by_key(|it| it.len() > PART_LEN_MAX / 4);
            printable(&fields.concat(), TEXT_LEN_MAX)
        });
    }

    /// The first group that it is known to concern.
    pub(crate) fn group(&self) -> Option<&Name> {
        self.group.get()
    }

    pub(crate) fn set_group(&self, group: &Name) {
        self.group.get_or_init(|| group.clone());
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.line, self.fields.get().map_or("", String::as_str))
    }
}

fn is_secret(name: &str) -> bool {
    let name = name.to_lowercase();
    SECRET_WORDS.iter().any(|word| name.contains(word))
}

/// Of a long list it takes only as much as could be shown.
fn without_secrets(value: &Value) -> Value {
    match value {
        Value::Object(fields) => Value::from_iter(fields.iter().map(|(name, value)| {
            (name, if is_secret(name) { WITHHELD.into() } else { without_secrets(value) })
        })),
        Value::Array(items) => items.iter().take(PART_LEN_MAX).map(without_secrets).collect(),
        plain => plain.clone(),
    }
}

/// Escapes whatever could end a line, steer a terminal or reorder the text around it.
pub(crate) fn printable(text: &str, len_max: usize) -> String {
    let mut shown = String::new();
    for c in text.chars().take(len_max) {
        match c {
            '"' | '\'' | '\\' => shown.push(c),
            _ => shown.extend(c.escape_debug()),
        }
    }
    if text.chars().nth(len_max).is_some() { shown + "..." } else { shown }
}

#[test]
fn a_request_is_recorded_on_one_short_line_without_its_secrets() {
    let request = Request::new(String::new(), "POST", "/v1/x", Some("a=1&access_token=hunter2"));
    request.set_body(&serde_json::json!({
        "a\nb": "\u{1b}[2J\u{9b}\u{202e}é",
        "host": {"Secret": "hunter2"},
        "names": vec!["long"; 10_000],
        "purge": true,
    }));
    let text = request.to_string();
    assert!(
        text.starts_with(
            r#"POST /v1/x?a=1&access_token=(withheld) a\nb="\u001b[2J\u{9b}\u{202e}é""#
        )
    );
    assert!(!text.contains("hunter2") && text.contains("purge=true") && text.len() < 600, "{text}");
}
