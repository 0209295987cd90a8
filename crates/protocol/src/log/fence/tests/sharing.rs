//! What a change of access or a release leaves of the seats.

use super::*;

fn writer(shard: &mut Shard, who: &Applicant) -> FencingToken {
    let token = shard.start(who).1;
    assert!(writes(shard, token));
    token
}

fn writes(shard: &mut Shard, token: FencingToken) -> bool {
    matches!(shard.take(token), Ok(()) | Err(Failure::Shared)) && shard.write(token, 0, 1).is_ok()
}

/// Each step is a change of access, or a write by one of four grants, of which two have seats.
#[test]
fn no_change_of_access_revives_a_grant_that_is_older_than_an_exclusive_writer() {
    const STEPS: u32 = 6;
    for history in 0..5usize.pow(STEPS) {
        let mut shard = Shard::new(Access::Shared);
        let tokens = [seat(1), local(), seat(2), local()].map(|who| shard.start(&who).1);
        let steps = Vec::from_iter((0..STEPS).map(|step| history / 5usize.pow(step) % 5));
        let (mut is_shared, mut oldest) = (true, 0);
        for &at in &steps {
            if at == tokens.len() {
                is_shared = !is_shared;
                shard.set_access(if is_shared { Access::Shared } else { Access::Exclusive });
            } else if writes(&mut shard, tokens[at]) {
                assert!(at >= oldest, "a fenced grant has written: {steps:?}");
                oldest = if is_shared { oldest } else { at };
            } else {
                assert!(at < 3, "the newest grant was refused: {steps:?}");
            }
        }
    }
}

#[test]
fn a_holder_that_has_idled_while_a_newer_guest_shared_its_volume_does_not_get_that_back() {
    let mut shard = Shard::new(Access::Auto);
    let old = writer(&mut shard, &local());
    shard.set_access(Access::Shared);
    let new = writer(&mut shard, &local());
    shard.set_access(Access::Auto);
    assert_eq!(shard.write(shard.anonymous(&local()), 0, 1), Err(Fenced::NeedsGrant.into()));
    assert_eq!([old, new].map(|it| writes(&mut shard, it)), [false, true]);
}

#[test]
fn a_release_spares_the_other_writers_only_of_a_shared_volume() {
    for access in [Access::Auto, Access::Shared] {
        let mut shard = Shard::new(Access::Auto);
        let holder = writer(&mut shard, &local());
        shard.set_access(access);
        let (newer, anonymous) = (shard.start(&local()).1, shard.anonymous(&local()));
        let mut policy = shard.policy();
        policy.add_release(vec![shard.status().seats[0].holder.clone().unwrap().grant]);
        shard.follow(policy);
        assert_eq!(shard.write(anonymous, 0, 1).is_ok(), access == Access::Shared);
        assert_eq!(
            [holder, newer].map(|it| writes(&mut shard, it)),
            [false, access == Access::Shared]
        );
    }
}

#[test]
fn a_migrated_guest_keeps_its_lock_through_a_shared_spell() {
    let mut shard = Shard::new(Access::Auto);
    let source = writer(&mut shard, &local());
    let claim = FenceChange::Claim { applicant: local(), is_handover: true, locks: true };
    let heir = shard.change(claim).unwrap();
    let token = shard.open(&local(), heir, true).unwrap();
    shard.change(leave(source, source, true)).unwrap();
    shard.set_access(Access::Shared);
    let tool = writer(&mut shard, &local());
    shard.set_access(Access::Auto);
    assert!(!writes(&mut shard, tool));
    shard.change(FenceChange::Take { token, taker: Taker::Claimed { has_waited: false } }).unwrap();
}
