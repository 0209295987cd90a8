//! Speeds up a client that lists the exports, and then asks about each of them in turn.
//!
//! Each answer takes a trip to the other site. So once a client has shown that it does that, the exports that come next
//! are looked up together. Every answer is still from a moment of its listing. A client that opens an export gets none of them.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::Instant;

use crate::{Caller, Export, Exports, Refusal};

/// A client counts as such after so many questions, and then so many exports are looked up at a time.
const QUESTIONS_MIN: usize = 16;
const BATCH: usize = 128;

/// An answer that has not been asked for by then is dropped.
const KEPT_FOR: Duration = Duration::from_secs(1);

type Found = Result<Export<()>, Refusal>;

#[derive(Default)]
pub(super) struct Listing {
    /// How many exports it has asked about since the list. It is none before that, or once it has strayed.
    questions: Option<usize>,
    ahead: VecDeque<(String, Instant, Found)>,
}

impl Listing {
    pub(super) fn begin(&mut self) {
        *self = Listing { questions: Some(0), ahead: VecDeque::new() };
    }

    pub(super) async fn find(
        &mut self,
        exports: &impl Exports,
        name: &str,
        caller: Caller<'_>,
    ) -> Found {
        let find = async |name: &str| exports.find(name, caller).await.map(Export::without_volume);
        self.questions = self.questions.map(|it| it + 1);
        if self.ahead.is_empty() && self.questions > Some(QUESTIONS_MIN) {
            let names =
                exports.list(caller.host).into_iter().skip_while(|it| it != name).take(BATCH);
            let look_up = async |name: String| {
                let found = find(&name).await;
                (name, Instant::now(), found)
            };
            self.ahead = join_all(names.map(look_up)).await.into();
        }
        match self.ahead.pop_front() {
            Some((next, at, found)) if next == name && at.elapsed() < KEPT_FOR => return found,
            Some((next, ..)) if next == name => {}
            None if self.questions <= Some(QUESTIONS_MIN) => {}
            _ => *self = Listing::default(),
        }
        find(name).await
    }
}
