//! The thread that gives freed space back to the file system.

use std::time::{Duration, Instant};

use super::threads::Context;
use crate::disk::DiskError;

/// It works for this long at a time, and then rests for some multiple of what that really took.
const STINT: Duration = Duration::from_millis(1);
const REST_BESIDE_WRITES: u32 = 9;

const IDLE: Duration = Duration::from_millis(100);

pub(super) fn run(mut context: Context) -> Result<(), DiskError> {
    while !context.is_stopped() {
        let (began, mut more) = (Instant::now(), true);
        while more && began.elapsed() < STINT {
            more = context.cache.reclaim()?;
        }
        std::thread::park_timeout(match more {
            false => IDLE,
            true if context.cache.gauge().is_empty() => STINT,
            true => began.elapsed() * REST_BESIDE_WRITES,
        });
    }
    Ok(())
}
