//! Tells the log which writes of a registered host's path have had no success, and which have, after that path has closed.
//!
//! A path often closes because its shard is out of reach, and nothing else could settle those writes.

use std::time::Duration;

use super::replies::RESENT_AFTER;
use crate::gateway::hosts::Hosts;
use crate::gateway::hosts::calls::Call;
use crate::gateway::hosts::shared::Shared;
use crate::gateway::{FormerPaths, Tag, VolumeAddress};
use crate::types::fence::{AnswersStep, FenceChange};
use crate::types::outcome::Failure;
use crate::types::time::Instant;
use crate::util::tables::Map;

struct Word {
    to: VolumeAddress,
    change: FenceChange,
    first_failed: Option<Instant>,
}

/// Each is given up after [`RESENT_AFTER`], which bounds their number.
#[derive(Default)]
pub(in super::super) struct LastWords {
    sent: Map<Tag, Word>,
    failed: Vec<Word>,
}

impl Hosts {
    pub(in crate::gateway) fn part(&mut self, to: VolumeAddress, paths: FormerPaths) {
        for (token, answered) in paths.0 {
            let step = AnswersStep::Read { answered };
            self.shared.say_last_word(to, FenceChange::Answers { token, step });
        }
    }
}

impl Shared {
    pub(in super::super) fn say_last_word(&mut self, to: VolumeAddress, change: FenceChange) {
        self.send_word(Word { to, change, first_failed: None });
    }

    fn send_word(&mut self, word: Word) {
        let tag = self.call(Call::default(), word.to, word.change.clone().into(), Duration::ZERO);
        self.last_words.sent.insert(tag, word);
    }

    /// Takes the answer to a call, which may be such a word.
    pub(in super::super) fn end_last_word(
        &mut self,
        now: Instant,
        tag: Tag,
        failure: Option<Failure>,
    ) {
        if let Some(mut word) = self.last_words.sent.swap_remove(&tag)
            && failure.is_some_and(|it| !it.ends_retries())
            && now.since(*word.first_failed.get_or_insert(now)) < RESENT_AFTER
        {
            self.last_words.failed.push(word);
        }
    }

    pub(in super::super) fn repeat_last_words(&mut self) {
        if !self.is_stopping {
            std::mem::take(&mut self.last_words.failed)
                .into_iter()
                .for_each(|it| self.send_word(it));
        }
    }
}
