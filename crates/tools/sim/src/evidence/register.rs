//! What clients know about the order of the writes to one sector.
//!
//! Values are unique, so each read names the write that it saw. A write and its reads are one
//! **version**, which in any linearization is an unbroken stretch. The history is linearizable
//! unless two versions must each come before the other (Gibbons and Korach, 1997). Zeros are not
//! unique, so a read of zeros needs only some write of zeros to explain it.

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::ids::GatewayId;

use super::sector::Value;
use crate::agenda::{NEVER, Time};

#[derive(Clone)]
pub(crate) struct Register {
    versions: Vec<Version>,
}

#[derive(Clone, Copy)]
struct Version {
    /// A new volume's zeros have none.
    write: Option<Tag>,
    value: Value,
    gateway: GatewayId,
    issued: Time,
    /// The first moment by which it is known to have taken effect.
    known: Time,
    /// The last moment after which it is known to have been current.
    current: Time,
    /// If it takes effect at all, it does so before every write issued after this.
    fenced: Time,
    /// The same, because its connection was fenced. A promotion may take that back.
    revoked: Time,
    /// The same, but only for writes through its own gateway.
    orphaned: Time,
    /// If it takes effect at all, it has done so by this time.
    deadline: Time,
    /// If it takes effect at all, it does so before this write.
    next: Option<Tag>,
}

/// Why a sector cannot hold a value.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Anomaly {
    NeverWritten,
    /// This later write had taken effect.
    Overwritten(Option<Tag>),
}

impl Version {
    fn new(write: Option<Tag>, value: Value, gateway: GatewayId, issued: Time) -> Version {
        let [known, fenced, revoked, orphaned, deadline] = [NEVER; 5];
        Version {
            write,
            value,
            gateway,
            issued,
            known,
            current: issued,
            fenced,
            revoked,
            orphaned,
            deadline,
            next: None,
        }
    }

    /// Whether it must come before `other`, given that both take effect.
    fn precedes(&self, other: &Version) -> bool {
        let orphaned = if self.gateway == other.gateway { self.orphaned } else { NEVER };
        self.write != other.write
            && (self.known < other.current
                || self.next.is_some() && self.next == other.write
                || self.fenced.min(orphaned).min(self.revoked) < other.issued)
    }

    fn seen(mut self, from: Time, until: Time) -> Version {
        self.known = self.known.min(until).min(self.deadline);
        self.current = self.current.max(from);
        self
    }
}

impl Register {
    pub(crate) fn new() -> Register {
        let zeros = Version::new(None, Value::Zero, GatewayId::default(), Time::ZERO);
        Register { versions: vec![Version { known: Time::ZERO, ..zeros }] }
    }

    pub(crate) fn issue(&mut self, write: Tag, value: Value, gateway: GatewayId, now: Time) {
        self.versions.push(Version::new(Some(write), value, gateway, now));
    }

    pub(crate) fn acknowledge(&mut self, write: Tag, now: Time) {
        let version = self.version(write);
        version.known = version.known.min(now);
        version.deadline = now;
    }

    /// The write failed: it may yet take effect, but not on top of one issued from now on.
    pub(crate) fn fence(&mut self, write: Tag, now: Time) {
        let version = self.version(write);
        version.fenced = version.fenced.min(now);
    }

    pub(crate) fn revoke(&mut self, write: Tag, since: Time) {
        self.version(write).revoked = since;
    }

    pub(crate) fn follow(&mut self, write: Tag, next: Tag) {
        self.version(write).next = Some(next);
    }

    /// The write's gateway died. It may not land on top of a write of that gateway's next run.
    pub(crate) fn orphan(&mut self, write: Tag, now: Time) {
        self.version(write).orphaned = now;
    }

    /// Takes in a read that ran between two times.
    pub(crate) fn read(&mut self, value: Value, from: Time, until: Time) -> Result<(), Anomaly> {
        let explanations = self.explain(value, |version, other| {
            let version = version.seen(from, until);
            other.known < NEVER && version.precedes(other) && other.precedes(&version)
        })?;
        if let Some(only) = explanations {
            self.versions[only] = self.versions[only].seen(from, until);
        }
        Ok(())
    }

    /// Whether an acknowledgement or a read had shown, before `time`, that the write had taken effect.
    pub(crate) fn was_known_before(&self, write: Tag, time: Time) -> bool {
        self.versions.iter().any(|it| it.write == Some(write) && it.known < time)
    }

    /// Whether a copy with this value holds everything that had taken effect before `horizon`.
    pub(crate) fn is_current(&self, value: Value, horizon: Time) -> Result<(), Anomaly> {
        self.is_current_but_for(None, value, horizon)
    }

    /// The same for a copy that will carry out a write by itself.
    pub(crate) fn is_current_but_for(
        &self,
        write: Option<Tag>,
        value: Value,
        horizon: Time,
    ) -> Result<(), Anomaly> {
        self.explain(value, |version, other| {
            other.known < horizon
                && version.precedes(other)
                && (write.is_none() || other.write != write)
        })?;
        Ok(())
    }

    /// A promotion: whatever took effect since `split` may be gone, and if so is gone for good.
    pub(crate) fn forfeit(&mut self, split: Time, now: Time) {
        for version in self.versions.iter_mut().filter(|version| version.known >= split) {
            if version.deadline < NEVER {
                version.fenced = version.fenced.min(version.deadline);
                version.deadline = now;
            }
            version.known = NEVER;
            version.current = version.issued;
        }
    }

    /// Looks for versions with `value` that no other rules out. Names the one, if there is just one.
    fn explain(
        &self,
        value: Value,
        rules_out: impl Fn(&Version, &Version) -> bool,
    ) -> Result<Option<usize>, Anomaly> {
        let mut verdict = Err(Anomaly::NeverWritten);
        for (index, version) in self.versions.iter().enumerate() {
            if version.value != value {
                continue;
            }
            match (self.versions.iter().rev().find(|other| rules_out(version, other)), &verdict) {
                (None, Ok(_)) => return Ok(None),
                (None, Err(_)) => verdict = Ok(Some(index)),
                (Some(other), Err(_)) => verdict = Err(Anomaly::Overwritten(other.write)),
                (Some(_), Ok(_)) => {}
            }
        }
        verdict
    }

    fn version(&mut self, write: Tag) -> &mut Version {
        let found = self.versions.iter_mut().rev().find(|version| version.write == Some(write));
        found.expect("a write is issued before it is answered")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agenda::ms;

    const X: Value = Value::Written(Tag(0));
    const Y: Value = Value::Written(Tag(1));

    /// X is issued at 1 and Y at 5. Y is acknowledged at 6, and X is left open.
    fn two_writes() -> Register {
        let mut register = Register::new();
        register.issue(Tag(0), X, GatewayId(0), ms(1));
        register.issue(Tag(1), Y, GatewayId(1), ms(5));
        register.acknowledge(Tag(1), ms(6));
        register
    }

    #[test]
    fn a_stale_read_is_caught() {
        let mut register = two_writes();
        assert_eq!(register.read(Value::Zero, ms(4), ms(9)), Ok(()));
        assert!(register.read(Value::Zero, ms(7), ms(9)).is_err());
        assert_eq!(register.read(Value::Garbage, ms(7), ms(9)), Err(Anomaly::NeverWritten));
    }

    #[test]
    fn a_copy_is_spared_only_the_write_that_it_will_carry_out() {
        let mut register = two_writes();
        register.acknowledge(Tag(0), ms(2));
        assert!(register.is_current(X, NEVER).is_err());
        assert_eq!(register.is_current_but_for(Some(Tag(1)), X, NEVER), Ok(()));
        assert!(register.is_current_but_for(Some(Tag(1)), Value::Zero, NEVER).is_err());
    }

    #[test]
    fn concurrent_writes_take_one_order() {
        let mut register = two_writes();
        assert_eq!(register.read(Y, ms(7), ms(8)), Ok(()));
        assert_eq!(register.read(X, ms(9), ms(10)), Ok(()));
        assert_eq!(register.read(Y, ms(11), ms(12)), Err(Anomaly::Overwritten(Some(Tag(0)))));
    }

    #[test]
    fn a_failed_write_may_not_land_on_a_later_one() {
        let mut register = two_writes();
        register.fence(Tag(0), ms(2));
        assert_eq!(register.read(X, ms(3), ms(4)), Ok(()));
        assert!(register.read(X, ms(7), ms(8)).is_err());
    }

    #[test]
    fn a_promotion_forfeits_only_what_came_after_the_split() {
        let mut register = two_writes();
        register.acknowledge(Tag(0), ms(2));
        register.forfeit(ms(3), ms(7));
        assert!(register.is_current(Value::Zero, NEVER).is_err());
        assert_eq!(register.read(X, ms(8), ms(9)), Ok(()));
        assert!(register.read(Y, ms(10), ms(11)).is_err(), "a lost write came back");
    }
}
