//! Cuts, as one flag for each ordered pair of processes that has had a connection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::settings::{Cut, End};

/// Whether what one process sends may reach another.
#[derive(Clone, Default)]
pub(crate) struct Gate {
    closed: Arc<AtomicBool>,
}

impl Gate {
    pub(crate) fn is_open(&self) -> bool {
        !self.closed.load(Ordering::SeqCst)
    }

    fn follow(&self, cuts: &[Cut], from: &str, to: &str) {
        self.closed.store(cuts.iter().any(|cut| cut.drops(from, to)), Ordering::SeqCst);
    }
}

#[derive(Default)]
pub(crate) struct Gates {
    by_pair: BTreeMap<(String, String), Gate>,
    cuts: Vec<Cut>,
}

impl Gates {
    pub(crate) fn between(&mut self, from: &End, to: &End) -> Gate {
        let gate = self.by_pair.entry((from.name.clone(), to.name.clone())).or_default();
        gate.follow(&self.cuts, &from.name, &to.name);
        gate.clone()
    }

    pub(crate) fn close_only(&mut self, cuts: &[Cut]) {
        self.cuts = cuts.to_vec();
        self.by_pair.iter().for_each(|((from, to), gate)| gate.follow(cuts, from, to));
    }
}
