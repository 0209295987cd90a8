//! Which attachments a detachment ends.

use super::*;
use crate::types::fence::Revocations;

const DETACHED: Result<(), Failure> = Err(Failure::Fenced(Fenced::Detached));

/// The connection is new, so only its attachment can count against it.
fn write(shard: &mut Shard, attachment: Attachment, host: Option<NameHash>) -> Result<(), Failure> {
    shard.write(FencingToken { attachment, host, ..shard.anonymous(&local()) }, 0, 1)
}

fn revoke(shard: &mut Shard, revoked: Revocations) {
    shard.follow(FencePolicy { revoked, ..FencePolicy::default() });
}

#[test]
fn a_revoked_epoch_stays_so_and_others_go_on() {
    let mut shard = Shard::new(Access::Shared);
    // The second is from an old catalog, in which epoch 1 is still attached.
    for (bound, live, epochs, verdicts) in [
        (10, &[2][..], [1, 2, 10], [DETACHED, Ok(()), Ok(())]),
        (20, &[1, 2, 10], [1, 2, 11], [DETACHED, Ok(()), DETACHED]),
    ] {
        let live = live.iter().copied().map(AttachmentEpoch);
        revoke(&mut shard, Revocations::below(AttachmentEpoch(bound), live));
        let under = |epoch| Attachment::Gateway(AttachmentEpoch(epoch), NameHash(0), Detachment(0));
        assert_eq!(epochs.map(|epoch| write(&mut shard, under(epoch), None)), verdicts);
    }
}

#[test]
fn a_name_that_was_detached_writes_only_under_an_attachment_of_its_own() {
    let mut shard = Shard::new(Access::Shared);
    let [vm, other, gateway] = ["vm", "other", "gateway"].map(NameHash::of);
    let attachments = [
        Attachment::Host(AttachmentEpoch(1), Detachment(0)),
        Attachment::Gateway(AttachmentEpoch(1), gateway, Detachment(0)),
        Attachment::Unattached(gateway),
    ];
    let verdicts = |shard: &mut Shard, host| attachments.map(|it| write(shard, it, host));
    revoke(&mut shard, Revocations::default().and_name(vm));
    assert_eq!(verdicts(&mut shard, Some(vm)), [Ok(()), DETACHED, DETACHED]);
    assert_eq!(verdicts(&mut shard, Some(other)), [Ok(()); 3]);
    revoke(&mut shard, Revocations::default().and_name(gateway));
    assert_eq!(verdicts(&mut shard, Some(vm)), [Ok(()), DETACHED, DETACHED]);
    assert_eq!(verdicts(&mut shard, None), [Ok(()), Ok(()), DETACHED]);
}

#[test]
fn an_attachment_of_any_epoch_holds_only_at_a_gateway_that_had_heard_of_its_names_detachment() {
    let mut shard = Shard::new(Access::Shared);
    // These two collide in a hash of 32 bits.
    let [name, other] = ["hv-218.rack486", "hv-353.rack130"].map(NameHash::of);
    let verdicts = |shard: &mut Shard, name, heard| {
        let epoch = AttachmentEpoch(1 << 40);
        [
            write(shard, Attachment::Host(epoch, heard), Some(name)),
            write(shard, Attachment::Gateway(epoch, name, heard), None),
        ]
    };
    let mut revoked = Revocations::default();
    for _ in 0..2 {
        let before = revoked.clone();
        revoked.add_detachment(name);
        let [missed, heard] = [&before, &revoked].map(|it| it.last_detachment(name));
        assert_eq!(verdicts(&mut shard, name, heard), [Err(Failure::Unavailable); 2]);
        revoke(&mut shard, revoked.clone());
        revoke(&mut shard, before);
        assert_eq!(verdicts(&mut shard, name, missed), [DETACHED; 2]);
        assert_eq!(verdicts(&mut shard, name, heard), [Ok(()); 2]);
        assert_eq!(verdicts(&mut shard, other, Detachment(0)), [Ok(()); 2]);
    }
}

#[test]
fn the_hash_of_a_name_is_pinned() {
    assert_eq!(NameHash::of("foobar"), NameHash(0x8594_4171_f739_67e8));
}

#[test]
fn a_release_lets_clients_without_certificates_in_again_if_it_knew_of_every_detachment() {
    let detached = |mut policy: FencePolicy, name| {
        policy.revoked.add_detachment(NameHash::of(name));
        FencePolicy { has_detached_host: true, ..policy }
    };
    let first = detached(FencePolicy::default(), "misspelt");
    let mut released = FencePolicy { has_detached_host: false, ..first.clone() };
    released.add_release(Vec::new());
    let [later, by_old_catalog] = [&released, &first].map(|it| detached(it.clone(), "vm"));
    for (other, is_open) in [(first, true), (later, false), (by_old_catalog, false)] {
        for order in [[&other, &released], [&released, &other]] {
            let mut shard = Shard::new(Access::Auto);
            order.into_iter().for_each(|policy| shard.follow(policy.clone()));
            assert_eq!(shard.write(shard.anonymous(&local()), 0, 1).is_ok(), is_open);
        }
    }
}

#[test]
fn after_a_detachment_a_host_without_a_certificate_may_show_only_a_grant_that_is_its_own() {
    let (mut shard, who) = (Shard::new(Access::Auto), host("10.0.0.1"));
    let own = shard.claim(&who, false).unwrap();
    shard.open(&who, own, false).unwrap();
    let unshown = shard.claim(&host("detached"), true).unwrap();
    shard.follow(FencePolicy { has_detached_host: true, ..shard.policy() });
    assert_eq!(shard.open(&who, unshown, false), Err(Fenced::NeedsCertificate.into()));
    shard.open(&who, own, false).unwrap();
}
