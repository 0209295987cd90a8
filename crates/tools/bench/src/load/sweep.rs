//! The unmeasured passes before and after the load.

use super::{Class, Job, Op, Pace};
use crate::check::Place;
use crate::rig::{Site, Volumes};

const THREADS: usize = 4;
const PACE: Pace = Pace::Closed { depth: 32 };
const DATA_MAX: u32 = 256 << 10;
const ZEROS_MAX: u32 = 64 << 20;

/// Gives volumes that were used before the contents that the checker expects.
pub(crate) fn zero(site: &Site, volumes: &Volumes) -> Vec<Job> {
    deal(site, cover(volumes, Class::Zero, ZEROS_MAX))
}

pub(crate) fn fill(site: &Site, volumes: &Volumes) -> Vec<Job> {
    deal(site, cover(volumes, Class::Write, DATA_MAX))
}

/// Reads the cells, which are in order.
pub(crate) fn read_back(site: &Site, cells: &[Place], cell: u32) -> Vec<Job> {
    let mut ops: Vec<Op> = Vec::new();
    for &place in cells {
        match ops.last_mut() {
            Some(op) if op.place.plus(op.len as usize) == place && op.len < DATA_MAX => {
                op.len += cell
            }
            _ => ops.push(Op { class: Class::Read, place, len: cell }),
        }
    }
    deal(site, ops)
}

fn cover(volumes: &Volumes, class: Class, step: u32) -> Vec<Op> {
    let mut ops = Vec::new();
    for (volume, used) in (0..).zip(volumes.all.iter().map(|volume| volume.used)) {
        for offset in (0..used).step_by(step as usize) {
            let len = (used - offset).min(step.into()) as u32;
            ops.push(Op { class, place: Place { volume, offset }, len });
        }
    }
    ops
}

fn deal(site: &Site, ops: Vec<Op>) -> Vec<Job> {
    let job = |(thread, ops): (usize, &[Op])| {
        let mut volumes: Vec<u32> = ops.iter().map(|op| op.place.volume).collect();
        volumes.dedup();
        site.job(thread, volumes, Vec::from(ops).into_iter(), PACE)
    };
    ops.chunks(ops.len().div_ceil(THREADS).max(1)).enumerate().map(job).collect()
}
