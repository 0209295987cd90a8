//! Tells the kernel which threads a write waits for.
//!
//! A thread that wakes is often put on a core that is busy, above all in a virtual machine, whose idle
//! cores are slow to wake. By default it then waits for up to a tick of the kernel, which is longer
//! than a write takes. These hints change who goes first, and no thread's share of the time. A kernel
//! may refuse or ignore them. See `journal/who-goes-first.md`.

use std::time::Duration;

/// The shortest turn on a core that Linux allows.
const SHORTEST_SLICE: Duration = Duration::from_micros(100);

/// The kernel's `sched_attr`.
#[repr(C)]
#[derive(Default)]
struct Attributes {
    size: u32,
    policy: u32,
    flags: u64,
    nice: i32,
    priority: u32,
    slice_nanos: u64,
    deadline: u64,
    period: u64,
}

/// When this thread wakes, it takes the core from an ordinary one. That needs Linux 6.12. Threads
/// that it starts afterwards are ordinary.
pub fn wake_promptly() {
    change(|it| {
        it.slice_nanos = SHORTEST_SLICE.as_nanos() as u64;
        it.flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
    });
}

/// When this thread wakes, it takes the core from no other.
pub fn wake_patiently() {
    change(|it| it.policy = libc::SCHED_BATCH as u32);
}

/// A policy that the operator has chosen stays, and so does the thread's priority.
#[allow(unsafe_code)]
fn change(edit: impl FnOnce(&mut Attributes)) {
    let Some(mut attributes) = current().filter(|it| it.policy == libc::SCHED_OTHER as u32) else {
        return;
    };
    edit(&mut attributes);
    // SAFETY: the kernel reads only as many bytes as the structure says that it has.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[allow(unsafe_code)]
fn current() -> Option<Attributes> {
    let (mut attributes, len) = (Attributes::default(), size_of::<Attributes>());
    // SAFETY: the kernel writes at most `len` bytes, and any bytes are a valid value.
    let result = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, len, 0) };
    (result == 0).then_some(attributes)
}

#[cfg(test)]
mod tests {
    use std::thread::spawn;

    use super::*;

    #[test]
    fn each_hint_reaches_its_own_thread_and_no_other() {
        let before = current().unwrap();
        let prompt = spawn(|| {
            wake_promptly();
            (current().unwrap(), spawn(current).join().unwrap().unwrap())
        });
        let (prompt, child) = prompt.join().unwrap();
        // An older kernel reports no slice.
        assert_eq!(prompt.slice_nanos, before.slice_nanos.min(100_000));
        assert_eq!((prompt.nice, child.slice_nanos), (before.nice, before.slice_nanos));
        let patient = spawn(|| (wake_patiently(), current()).1).join().unwrap().unwrap();
        assert_eq!(patient.policy, libc::SCHED_BATCH as u32);
        assert_eq!(current().unwrap().policy, before.policy);
    }
}
