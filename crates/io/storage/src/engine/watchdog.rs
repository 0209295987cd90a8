//! The thread that ticks [`Health`](crate::disk::Health), and deletes the ballast file when the disk is full.

use super::ballast::Ballast;
use super::threads::Context;
use crate::disk::DiskError;

pub(super) fn run(context: &Context, ballast: &Ballast) -> Result<(), DiskError> {
    while !context.is_stopped() {
        context.health.tick();
        if context.health.is_waiting_for_space() {
            ballast.release();
        }
    }
    Ok(())
}
