//! Headless Chromium, by way of WebDriver.

use std::net::SocketAddr;

use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};

use super::web::{Server, agent};
use super::{Lab, PATIENCE, eventually};

pub(crate) struct Browser {
    session: String,
    _driver: Server,
}

impl Browser {
    pub(crate) fn start(lab: &Lab) -> Browser {
        // Left to itself it takes a port that is free for IPv6, and ends if a connection has that for IPv4.
        // This socket does not listen, so it keeps the port from all but a program that asks for it by number.
        let reserved = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        reserved.set_reuse_address(true).unwrap();
        reserved.bind(&SocketAddr::from(([0, 0, 0, 0], 0)).into()).unwrap();
        let port = reserved.local_addr().unwrap().as_socket().unwrap().port();
        let mut program = lab.run("chromedriver", &format!("--port={port}"));
        let driver =
            Server::start(&mut program, &lab.path("chromedriver.log"), "successfully on port ");
        let mut args = vec![
            "--headless",
            "--window-size=1440,1200",
            "--disable-gpu",
            "--disable-quic",
            "--disable-dev-shm-usage",
            "--no-first-run",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ];
        // It refuses to run as root with its sandbox.
        args.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let wanted =
            json!({"goog:chromeOptions": {"args": args}, "goog:loggingPrefs": {"browser": "ALL"}});
        let sessions = format!("{}/session", driver.url);
        let session = post(&sessions, json!({"capabilities": {"alwaysMatch": wanted}}));
        let session = format!("{sessions}/{}", session["sessionId"].as_str().unwrap());
        Browser { session, _driver: driver }
    }

    pub(crate) fn open(&self, url: &str) {
        self.order("url", json!({"url": url}));
    }

    /// Returns once the new page has loaded.
    pub(crate) fn reload(&self) {
        self.order("refresh", json!({}));
    }

    pub(crate) fn resize(&self, width: u32, height: u32) {
        self.order("window/rect", json!({"width": width, "height": height}));
    }

    pub(crate) fn evaluate(&self, expression: &str) -> Value {
        self.order("execute/sync", json!({"script": format!("return {expression}"), "args": []}))
    }

    /// What a person can see of the elements that match.
    pub(crate) fn text(&self, selector: &str) -> String {
        let all = format!("[...document.querySelectorAll({selector:?})]");
        let seen = format!("{all}.filter(it => it.checkVisibility()).map(it => it.innerText)");
        self.evaluate(&format!("{seen}.join('\\n')")).as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub(crate) fn wait_for(&self, selector: &str, words: &str) {
        let start = std::time::Instant::now();
        while !self.text(selector).contains(words) {
            let page = || format!("{}\n{:?}", self.text("body"), self.complaints());
            assert!(start.elapsed() < PATIENCE, "{selector} lacks {words:?}:\n{}", page());
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }

    pub(crate) fn click(&self, selector: &str) {
        self.act_on(selector, "click", json!({}));
    }

    pub(crate) fn type_into(&self, selector: &str, keys: &str) {
        self.act_on(selector, "value", json!({"text": keys}));
    }

    /// Exceptions, failed requests and breaches of the page's policy, since it was last asked.
    pub(crate) fn complaints(&self) -> Vec<Value> {
        serde_json::from_value(self.order("se/log", json!({"type": "browser"}))).unwrap()
    }

    /// An update of the page may replace the element after it has been found. Nothing is done to it then.
    fn act_on(&self, selector: &str, action: &str, body: Value) {
        eventually(&format!("{selector} stays in the page"), || {
            let url = format!("{}/element/{}/{action}", self.session, self.find(selector));
            match try_post(&url, &body) {
                Ok(_) => true,
                Err(refusal) if refusal["error"] == "stale element reference" => false,
                Err(refusal) => panic!("{selector} {action} {body}: {refusal}"),
            }
        });
    }

    fn find(&self, selector: &str) -> String {
        let found = self.order("element", json!({"using": "css selector", "value": selector}));
        found.as_object().unwrap().values().next().unwrap().as_str().unwrap().to_owned()
    }

    fn order(&self, path: &str, body: Value) -> Value {
        post(&format!("{}/{path}", self.session), body)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = agent().delete(&self.session).call();
    }
}

fn post(url: &str, body: Value) -> Value {
    try_post(url, &body).unwrap_or_else(|refusal| panic!("{url} {body}: {refusal}"))
}

fn try_post(url: &str, body: &Value) -> Result<Value, Value> {
    let mut response = agent().post(url).send(body.to_string()).unwrap();
    let answer = response.body_mut().read_to_string().unwrap();
    let value = serde_json::from_str::<Value>(&answer).expect(&answer)["value"].take();
    if response.status().is_success() { Ok(value) } else { Err(value) }
}
