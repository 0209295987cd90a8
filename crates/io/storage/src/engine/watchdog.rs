//! The thread that ticks [`Health`], passes it the faults that a test asks for, and deletes the
//! ballast file when the disk is full.

use std::path::{Path, PathBuf};

use twinsite_settings::DiskFaults;

use super::ballast::Ballast;
use super::threads::Context;
use crate::disk::{DiskError, Health};

pub(super) fn run(
    context: &Context,
    ballast: &Ballast,
    faults_file: Option<PathBuf>,
) -> Result<(), DiskError> {
    let mut faults = DiskFaults::default();
    while !context.is_stopped() {
        faults = faults_file.as_deref().and_then(read_faults).unwrap_or(faults);
        context.health.tick(faults);
        if context.health.is_waiting_for_space() {
            ballast.release();
        }
        std::thread::park_timeout(Health::TICK);
    }
    Ok(())
}

/// Returns `None` if the file is only partly written.
fn read_faults(path: &Path) -> Option<DiskFaults> {
    match std::fs::read(path) {
        Ok(json) => serde_json::from_slice(&json).ok(),
        Err(_) => Some(DiskFaults::default()),
    }
}
