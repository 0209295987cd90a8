//! The state of the cuts, as one flag for each ordered pair of processes.

use std::collections::{BTreeMap, BTreeSet};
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
}

#[derive(Default)]
pub(crate) struct Gates(BTreeMap<Cut, Gate>);

impl Gates {
    pub(crate) fn between(&mut self, from: &End, to: &End) -> Gate {
        self.0.entry(Cut { from: from.name.clone(), to: to.name.clone() }).or_default().clone()
    }

    pub(crate) fn close_only(&mut self, cuts: &BTreeSet<Cut>) {
        // A cut also holds for a route that is added later.
        for cut in cuts {
            self.0.entry(cut.clone()).or_default();
        }
        for (pair, gate) in &self.0 {
            gate.closed.store(cuts.contains(pair), Ordering::SeqCst);
        }
    }
}
