//! The unmeasured passes before and after the load.

use super::{Class, Job, Op, Requests};
use crate::check::Place;
use crate::target::{Site, Volumes};

const THREADS: usize = 4;
const DEPTH: usize = 32;
const DATA_MAX: u32 = 256 << 10;
const ZEROS_MAX: u32 = 64 << 20;

/// Gives volumes that were used before the contents that the checker expects.
pub(crate) fn zero(site: &Site, volumes: &Volumes) -> Vec<Job> {
    spread(site, cover(volumes, Class::Zero, ZEROS_MAX))
}

pub(crate) fn fill(site: &Site, volumes: &Volumes) -> Vec<Job> {
    spread(site, cover(volumes, Class::Write, DATA_MAX))
}

/// Reads the cells, which must be sorted.
pub(crate) fn read_back(site: &Site, cells: &[Place], volumes: &Volumes) -> Vec<Job> {
    let mut ops: Vec<Op> = Vec::new();
    for &place in cells {
        let cell = volumes.get(place.volume).cell;
        match ops.last_mut() {
            Some(op) if op.place.plus(op.len as usize) == place && op.len < DATA_MAX => {
                op.len += cell
            }
            _ => ops.push(Op::new(Class::Read, place, cell)),
        }
    }
    spread(site, ops)
}

fn cover(volumes: &Volumes, class: Class, step: u32) -> Vec<Op> {
    let mut ops = Vec::new();
    for (volume, used) in (0..).zip(volumes.all.iter().map(|volume| volume.used)) {
        for offset in (0..used).step_by(step as usize) {
            let len = (used - offset).min(step.into()) as u32;
            ops.push(Op::new(class, Place { volume, offset }, len));
        }
    }
    ops
}

/// Divides requests, which are in the order of their volumes, among a few threads.
pub(crate) fn spread(site: &Site, ops: Vec<Op>) -> Vec<Job> {
    let job = |(thread, ops): (usize, &[Op])| {
        let mut volumes: Vec<u32> = ops.iter().map(|op| op.place.volume).collect();
        volumes.dedup();
        site.job(thread, volumes, Requests::closed(DEPTH, Vec::from(ops).into_iter()))
    };
    ops.chunks(ops.len().div_ceil(THREADS).max(1)).enumerate().map(job).collect()
}
