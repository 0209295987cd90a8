//! One checker for each promise. They know the promises and the [`Evidence`], not the protocol.
//!
//! [`Evidence`]: crate::evidence::Evidence

pub(crate) mod p10_fences;
pub(crate) mod p11_rollbacks;
pub(crate) mod p11_snapshots;
pub(crate) mod p1_durable;
pub(crate) mod p2_diverged;
pub(crate) mod p2_exposure;
pub(crate) mod p2_origins;
pub(crate) mod p2_previews;
pub(crate) mod p3_fresh_reads;
pub(crate) mod p4_write_order;
pub(crate) mod p5_one_winner;
pub(crate) mod p6_short_stall;
pub(crate) mod p7_isolation;
pub(crate) mod p8_humble_resync;
pub(crate) mod p9_aftershocks;
pub(crate) mod p9_last_copies;
pub(crate) mod p9_recovery;
pub(crate) mod together;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The same for every failure of one check, such as `P3 stale read`.
    pub kind: String,
    pub detail: String,
}

pub(crate) type Verdict = Result<(), Violation>;

/// Returns a violation of this kind unless the condition holds.
macro_rules! require {
    ($holds:expr, $kind:literal, $($detail:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err($crate::check::Violation { kind: $kind.into(), detail: format!($($detail)*) });
        }
    };
}
pub(crate) use require;

/// A violation of this kind if there is anything to tell.
fn unless(kind: &str, complaint: Option<String>) -> Verdict {
    complaint.map_or(Ok(()), |detail| Err(Violation { kind: kind.into(), detail }))
}
