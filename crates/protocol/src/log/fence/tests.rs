//! The verdicts of one log, in the cases that the documents describe.

mod random;

use super::sessions::{GATEWAY_ENDED_MAX, GATEWAY_SESSIONS_MAX, UNLISTED_MAX};
use super::*;
use crate::log::{Applied, Entry, Log, SessionUpdate, Write};
use crate::types::extent::{Content, Piece};
use crate::types::fence::{Attachment, AttachmentEpoch, Detachment, Revocations, SessionNumber};
use crate::types::ids::{GatewayId, Incarnation, VolumeId};
use crate::types::position::{RequestId, View};
use crate::types::validate::SESSIONS_MAX;

const VOLUME: VolumeId = VolumeId(1);
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

const REPLACED: Result<(), Failure> = Err(Failure::Fenced(Fenced::Replaced));
const RECONNECTED: Result<(), Failure> = Err(Failure::Fenced(Fenced::Reconnected));
const DETACHED: Result<(), Failure> = Err(Failure::Fenced(Fenced::Detached));

#[derive(Clone, Default)]
struct Scene {
    log: Log,
    boots: [u32; 3],
    requests: u64,
}

#[derive(Clone, Copy)]
struct Host {
    gateway: GatewayId,
    incarnation: Incarnation,
    token: FencingToken,
}

impl Scene {
    fn new(access: Access) -> Scene {
        let mut scene = Scene::default();
        scene.set(access);
        scene.apply(Entry::Resize { volume: VOLUME, size: 512 }).unwrap();
        scene
    }

    fn apply(&mut self, entry: Entry) -> Result<(), Failure> {
        self.log.append(entry);
        if let Some(Applied::Refused(failure)) = self.log.apply_next() {
            Err(failure)
        } else {
            Ok(())
        }
    }

    fn change_views(&mut self, count: u32) {
        let view = self.log.end().view;
        self.log.enter(View { number: view.number + count, ..view }, &self.log.tail().clone());
    }

    fn promote(&mut self) {
        let View { number, nonce, promotions } = self.log.end().view;
        let view = View { number: number + 1, nonce, promotions: promotions + 1 };
        self.log.enter(view, &self.log.tail().clone());
    }

    fn policy(&self) -> FencePolicy {
        self.log.fences().get(&VOLUME).map(|fences| fences.policy.clone()).unwrap_or_default()
    }

    fn order(&mut self, policy: FencePolicy) {
        self.apply(Entry::Fence { volume: VOLUME, policy: policy.into() }).unwrap();
    }

    fn set(&mut self, access: Access) {
        self.order(FencePolicy { access: self.policy().access.with(access), ..self.policy() });
    }

    fn origin(&mut self, host: Host) -> Origin {
        self.requests += 1;
        let (id, low_water) = (RequestId(self.requests), RequestId(0));
        Origin {
            gateway: host.gateway,
            incarnation: host.incarnation,
            id,
            low_water,
            fingerprint: Default::default(),
        }
    }

    fn host(&self, gateway: usize, connection: Connection) -> Host {
        let token = FencingToken { connection, ..FencingToken::default() };
        Host {
            gateway: GatewayId(gateway as u32),
            incarnation: Incarnation(self.boots[gateway]),
            token,
        }
    }

    fn sessionless(&self, gateway: usize) -> Host {
        self.host(gateway, Connection::Sessionless(self.policy().access))
    }

    fn change(&mut self, host: Host, change: SessionChange) -> Result<(), Failure> {
        let Connection::Session(number) = host.token.connection else { panic!("no session") };
        let update = SessionUpdate { origin: self.origin(host), volume: VOLUME, number, change };
        self.apply(Entry::Session(update.into()))
    }

    fn try_open(&mut self, gateway: usize, name: Option<&str>) -> (Host, Result<(), Failure>) {
        let host = self.host(gateway, Connection::Session(SessionNumber(self.requests)));
        (
            host,
            self.change(host, SessionChange::Open { host: name.map(Into::into), lost: Vec::new() }),
        )
    }

    fn open(&mut self, gateway: usize) -> Host {
        let (host, result) = self.try_open(gateway, None);
        result.map(|()| host).unwrap()
    }

    /// What the gateway of `host` has saved of its session.
    fn saved(&self, host: Host) -> LostSession {
        let Connection::Session(number) = host.token.connection else { panic!("no session") };
        let (incarnation, since) = (host.incarnation, self.policy().access);
        LostSession { incarnation, number, host: None, since, was_logged: true }
    }

    /// Opens a session at gateway A, which has `lost` one.
    fn open_after(&mut self, lost: &LostSession) -> (Host, Result<(), Failure>) {
        let host = self.host(A, Connection::Session(SessionNumber(self.requests)));
        (host, self.change(host, SessionChange::Open { host: None, lost: vec![lost.clone()] }))
    }

    fn restart_and_recall(&mut self, lost: Vec<LostSession>) {
        self.boots[A] += 1;
        let sender = self.host(A, Connection::Session(SessionNumber(self.requests)));
        self.change(sender, SessionChange::Recall(lost)).unwrap();
    }

    fn close(&mut self, host: Host, ending: Ending) {
        self.change(host, SessionChange::Close(ending)).unwrap();
    }

    fn write_entry(&mut self, host: Host) -> Entry {
        let (origin, piece) = (self.origin(host), Piece { offset: 0, content: Content::Zero(512) });
        Entry::Write(Write {
            origin,
            volume: VOLUME,
            token: host.token,
            piece: piece.into(),
            first: true,
            place: None,
        })
    }

    fn write(&mut self, host: Host) -> Result<(), Failure> {
        let entry = self.write_entry(host);
        self.apply(entry)
    }

    fn writer(&mut self, gateway: usize) -> Host {
        let host = self.open(gateway);
        self.write(host).map(|()| host).unwrap()
    }
}

#[test]
fn a_revoked_epoch_stays_so_and_others_go_on() {
    let mut scene = Scene::new(Access::Shared);
    let shared = scene.sessionless(A);
    let under = |epoch| {
        let token = FencingToken {
            attachment: Attachment::Gateway(AttachmentEpoch(epoch), NameHash(0), Detachment(0)),
            ..shared.token
        };
        Host { token, ..shared }
    };
    let revoke = |bound, live: &[u64]| FencePolicy {
        revoked: Revocations::below(
            AttachmentEpoch(bound),
            live.iter().map(|it| AttachmentEpoch(*it)),
        ),
        ..FencePolicy::default()
    };
    scene.order(revoke(10, &[2]));
    assert_eq!([1, 2, 10].map(|epoch| scene.write(under(epoch))), [DETACHED, Ok(()), Ok(())]);
    // From an old catalog, in which epoch 1 is still attached.
    scene.order(revoke(20, &[1, 2, 10]));
    assert_eq!([1, 2, 11].map(|epoch| scene.write(under(epoch))), [DETACHED, Ok(()), DETACHED]);
}

#[test]
fn a_name_that_was_detached_writes_only_under_an_attachment_of_its_own() {
    let mut scene = Scene::new(Access::Shared);
    let [vm, other, gateway] = ["vm", "other", "gateway"].map(NameHash::of);
    let detach = |name| FencePolicy {
        revoked: Revocations::default().and_name(name),
        ..FencePolicy::default()
    };
    let verdicts = |scene: &mut Scene, host| {
        let (epoch, base) = (AttachmentEpoch(1), scene.sessionless(A));
        [
            Attachment::Host(epoch, Detachment(0)),
            Attachment::Gateway(epoch, gateway, Detachment(0)),
            Attachment::Unattached(gateway),
        ]
        .map(|attachment| {
            scene.write(Host { token: FencingToken { attachment, host, ..base.token }, ..base })
        })
    };
    scene.order(detach(vm));
    assert_eq!(verdicts(&mut scene, Some(vm)), [Ok(()), DETACHED, DETACHED]);
    assert_eq!(verdicts(&mut scene, Some(other)), [Ok(()); 3]);
    scene.order(detach(gateway));
    assert_eq!(verdicts(&mut scene, Some(vm)), [Ok(()), DETACHED, DETACHED]);
    assert_eq!(verdicts(&mut scene, None), [Ok(()), Ok(()), DETACHED]);
}

#[test]
fn an_attachment_of_any_epoch_holds_only_at_a_gateway_that_had_heard_of_its_names_detachment() {
    let mut scene = Scene::new(Access::Shared);
    let [name, other] = ["name", "other"].map(NameHash::of);
    let verdicts = |scene: &mut Scene, name, heard| {
        let (epoch, base) = (AttachmentEpoch(1 << 40), scene.sessionless(A));
        [
            (Attachment::Host(epoch, heard), Some(name)),
            (Attachment::Gateway(epoch, name, heard), None),
        ]
        .map(|(attachment, host)| {
            scene.write(Host { token: FencingToken { attachment, host, ..base.token }, ..base })
        })
    };
    let mut policy = FencePolicy::default();
    for _ in 0..2 {
        let before = policy.clone();
        policy.revoked.add_detachment(name);
        let [missed, heard] = [&before, &policy].map(|it| it.revoked.last_detachment(name));
        assert_eq!(verdicts(&mut scene, name, heard), [Ok(()); 2], "the log may hear of it last");
        scene.order(policy.clone());
        scene.order(before);
        assert_eq!(verdicts(&mut scene, name, missed), [DETACHED; 2]);
        assert_eq!(verdicts(&mut scene, name, heard), [Ok(()); 2]);
        assert_eq!(verdicts(&mut scene, other, Detachment(0)), [Ok(()); 2]);
    }
}

#[test]
fn the_hash_of_a_name_is_pinned() {
    assert_eq!(NameHash::of("foobar"), NameHash(0x8594_4171_f739_67e8));
}

#[test]
fn a_takeover_fences_the_writer_and_older_sessions_but_not_newer_ones() {
    let mut scene = Scene::new(Access::Exclusive);
    let (writer, idle) = (scene.writer(A), scene.open(C));
    let (taker, sibling, newer) = (scene.open(B), scene.open(B), scene.open(C));
    assert_eq!(scene.write(writer), Ok(()), "opening a session fences nobody");
    assert_eq!([taker, sibling, taker].map(|host| scene.write(host)), [Ok(()); 3]);
    assert_eq!([writer, idle].map(|host| scene.write(host)), [REPLACED; 2]);
    assert_eq!([newer, taker].map(|host| scene.write(host)), [Ok(()), REPLACED]);
}

#[test]
fn a_fenced_client_that_tries_to_write_leaves_the_stamp_alone() {
    let mut scene = Scene::new(Access::Exclusive);
    let (old, new) = (scene.writer(A), scene.writer(B));
    let (known, stamp) = (Some(WriterStamp::default()), WriterStamp(1));
    let start = SessionChange::StartWriting { token: old.token, known, stamp, waited: None };
    assert_eq!([scene.change(old, start), scene.write(new)], [REPLACED, Ok(())]);
}

#[test]
fn a_held_stamp_changes_only_for_a_new_writer_that_has_waited_and_that_change_serves_all() {
    use StampHold::{Long, Short};
    let mut scene = Scene::new(Access::Shared);
    let (holder, new, held) = (scene.open(A), scene.open(B), WriterStamp::default());
    let hold = |hold| SessionChange::HoldStamp { token: holder.token, hold };
    let start = |stamp, waited: Option<StampHold>| SessionChange::StartWriting {
        token: new.token,
        known: Some(held),
        stamp: WriterStamp(stamp),
        waited: waited.map(|hold| (held, hold)),
    };
    assert_eq!(scene.change(holder, hold(Short)), Err(Failure::OldStamp(held)));
    assert_eq!(scene.change(new, start(1, None)), Err(Failure::StampHeld(held, Short)));
    for length in [Long, Short] {
        assert_eq!(scene.change(holder, hold(length)), Err(Failure::OldStamp(held)));
        assert_eq!(scene.change(new, start(1, Some(Short))), Err(Failure::StampHeld(held, Long)));
    }
    assert_eq!(scene.write(holder), Ok(()));

    // The new writer's own client must be checked, and a second one does not wait for a second hold.
    let changed = Err(Failure::OldStamp(WriterStamp(1)));
    assert_eq!([scene.change(new, start(1, Some(Long))), scene.write(holder)], [changed; 2]);
    assert_eq!(scene.change(holder, hold(Short)), changed);
    assert_eq!(scene.change(new, start(2, Some(Long))), changed);
}

#[test]
fn a_hold_is_released_only_by_its_sole_holder() {
    for (holders, is_released) in [(&[0][..], true), (&[1], false), (&[1, 0], false)] {
        let mut scene = Scene::new(Access::Exclusive);
        let hosts = [scene.open(A), scene.open(A), scene.open(B)];
        let (token, stamp) = (hosts[2].token, WriterStamp(7));
        for host in holders.iter().map(|it| hosts[*it]) {
            let hold = SessionChange::HoldStamp { token: host.token, hold: StampHold::Long };
            _ = scene.change(host, hold);
        }
        scene.change(hosts[0], SessionChange::ReleaseStamp).unwrap();
        let start =
            SessionChange::StartWriting { token, known: Some(token.stamp), stamp, waited: None };
        assert_eq!(scene.change(hosts[2], start).is_ok(), is_released);
    }
}

#[test]
fn a_fenced_client_cannot_hold_the_stamp() {
    let mut scene = Scene::new(Access::Exclusive);
    let (old, new) = (scene.writer(A), scene.writer(B));
    let hold = SessionChange::HoldStamp { token: old.token, hold: StampHold::Long };
    assert_eq!(scene.change(old, hold), REPLACED);
    let (known, stamp) = (Some(WriterStamp::default()), WriterStamp(1));
    let start = SessionChange::StartWriting { token: new.token, known, stamp, waited: None };
    assert_eq!(scene.change(new, start), Ok(()));
}

#[test]
fn the_repeat_of_a_refused_write_is_refused() {
    let mut scene = Scene::new(Access::Exclusive);
    let (old, _new) = (scene.writer(A), scene.writer(B));
    let entry = scene.write_entry(old);
    assert_eq!([entry.clone(), entry].map(|entry| scene.apply(entry)), [REPLACED; 2]);
}

#[test]
fn a_writer_that_lost_its_connection_spares_the_destination_of_its_migration() {
    for restarts in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        let (source, destination) = (scene.writer(A), scene.open(B));
        match restarts {
            true => scene.boots[A] += 1,
            false => scene.close(source, Ending::Lost),
        }
        let again = scene.writer(A);
        assert_eq!([destination, again].map(|host| scene.write(host)), [Ok(()), REPLACED]);
        scene.close(again, Ending::ByClient);
        scene.writer(A);
        assert_eq!(scene.write(destination), REPLACED);
    }
}

#[test]
fn a_host_that_returns_to_the_last_writers_gateway_fences_the_one_that_it_tried_between() {
    for closes_first in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        let first = scene.writer(A);
        if closes_first {
            scene.close(first, Ending::ByClient);
        }
        let tried = scene.open(B);
        scene.writer(A);
        assert_eq!(scene.write(tried), REPLACED);
    }
}

#[test]
fn a_migration_to_the_last_writers_gateway_survives_the_first_write_of_its_source() {
    let mut scene = Scene::new(Access::Exclusive);
    let earlier = scene.writer(B);
    scene.close(earlier, Ending::ByClient);
    let (source, destination) = (scene.open(A), scene.open(B));
    let verdicts = [source, destination, source].map(|host| scene.write(host));
    assert_eq!(verdicts, [Ok(()), Ok(()), REPLACED]);
}

#[test]
fn a_client_that_lost_a_fenced_session_is_fenced_until_the_operator_says() {
    for restarts in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        let old = scene.writer(A);
        match restarts {
            true => scene.boots[A] += 1,
            false => scene.close(old, Ending::Lost),
        }
        let new = scene.writer(B);
        let (probe, _) = scene.try_open(A, None);
        scene.close(probe, Ending::ByClient);
        let (stale, opened) = scene.try_open(A, None);
        assert_eq!([opened, scene.write(stale)], [RECONNECTED; 2]);
        assert_eq!(scene.try_open(A, Some("another host")).1, Ok(()));

        scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
        assert_eq!([stale, new].map(|host| scene.write(host)), [REPLACED, Ok(())]);
        scene.writer(A);
    }
}

#[test]
fn a_reconnection_makes_a_client_no_newer() {
    let mut scene = Scene::new(Access::Exclusive);
    let (_old, new) = (scene.open(A), scene.open(B));
    scene.boots[A] += 1;
    let failed_handshake = scene.open(A);
    scene.close(failed_handshake, Ending::Unused);
    let again = scene.open(A);
    assert_eq!([new, again].map(|host| scene.write(host)), [Ok(()), REPLACED]);
}

#[test]
fn of_the_connections_from_before_it_was_exclusive_the_first_to_write_carries_on() {
    let mut scene = Scene::new(Access::Shared);
    let (busy, idle) = (scene.sessionless(A), scene.sessionless(B));
    scene.set(Access::Exclusive);
    let registered = scene.host(A, Connection::Session(SessionNumber(0)));
    scene
        .change(
            registered,
            SessionChange::Register { host: None, since: AccessEpoch(0), writes: false },
        )
        .unwrap();
    assert_eq!([busy, idle, busy].map(|host| scene.write(host)), [Ok(()), REPLACED, Ok(())]);
    let newer = scene.writer(B);
    assert_eq!([busy, idle].map(|host| scene.write(host)), [REPLACED; 2]);
    scene.boots[A] += 1;
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);

    scene.set(Access::Shared);
    let fresh = scene.sessionless(A);
    assert_eq!([fresh, newer, idle].map(|host| scene.write(host)), [Ok(()), Ok(()), REPLACED]);
}

#[test]
fn a_promoted_log_repeats_the_takeover_that_it_missed() {
    let mut survivor = Scene::new(Access::Exclusive);
    let (old, new) = (survivor.writer(A), survivor.open(B));
    let mut promoted = survivor.clone();
    survivor.write(new).unwrap();
    let unknown = survivor.open(B);
    promoted.requests = survivor.requests;
    promoted.order(survivor.policy());
    assert_eq!([old, unknown, new].map(|host| promoted.write(host)), [REPLACED, REPLACED, Ok(())]);
}

/// The second round starts from a takeover whose view the promoted log has not reached.
#[test]
fn a_takeover_in_a_promoted_tail_does_not_hide_the_survivors() {
    let mut promoted = Scene::new(Access::Exclusive);
    for views in [5, 1] {
        let (old, new) = (promoted.open(A), promoted.open(B));
        let mut survivor = promoted.clone();
        // This write never reached the survivor, and commits only after the promotion.
        promoted.write(old).unwrap();
        survivor.change_views(views);
        survivor.write(new).unwrap();
        promoted.requests = survivor.requests;
        promoted.promote();
        promoted.order(survivor.policy());
        assert_eq!([old, new].map(|host| promoted.write(host)), [REPLACED, Ok(())]);
    }
}

/// The survivor has gone through more views, and its takeover reaches the promoted log late.
#[test]
fn a_takeover_from_before_a_promotion_does_not_undo_a_later_one() {
    let mut promoted = Scene::new(Access::Shared);
    let old = promoted.sessionless(A);
    promoted.set(Access::Exclusive);
    let mut survivor = promoted.clone();
    survivor.change_views(5);
    survivor.write(old).unwrap();
    promoted.promote();
    let new = promoted.writer(B);
    assert_eq!(promoted.write(old), REPLACED);
    promoted.order(survivor.policy());
    assert_eq!([old, new].map(|host| promoted.write(host)), [REPLACED, Ok(())]);
}

#[test]
fn a_promoted_log_recognises_the_writer_that_only_the_survivor_knew() {
    let mut survivor = Scene::new(Access::Exclusive);
    let mut promoted = survivor.clone();
    let old = survivor.writer(A);
    promoted.requests = survivor.requests;
    promoted.order(survivor.policy());
    assert_eq!(promoted.write(old), REPLACED);
    promoted.writer(B);
    promoted.boots[A] += 1;
    assert_eq!(promoted.try_open(A, None).1, RECONNECTED);
}

#[test]
fn a_takeover_fences_another_host_behind_the_same_gateway() {
    let mut scene = Scene::new(Access::Exclusive);
    let [old, new, sibling] = ["one", "two", "two"].map(|name| scene.try_open(A, Some(name)).0);
    let verdicts = [old, sibling, new, old].map(|host| scene.write(host));
    assert_eq!(verdicts, [Ok(()), Ok(()), Ok(()), REPLACED]);
}

#[test]
fn so_it_does_among_the_connections_from_before_the_volume_was_exclusive() {
    let mut scene = Scene::new(Access::Shared);
    let base = scene.sessionless(A);
    let [first, second] = ["one", "two"].map(|name| Host {
        token: FencingToken { host: Some(NameHash::of(name)), ..base.token },
        ..base
    });
    scene.set(Access::Exclusive);
    assert_eq!([first, second, first].map(|host| scene.write(host)), [Ok(()), REPLACED, Ok(())]);
}

#[test]
fn a_fenced_host_without_a_certificate_does_not_escape_by_another_address() {
    let mut scene = Scene::new(Access::Exclusive);
    let old = scene.try_open(A, Some("10.0.0.1")).0;
    scene.write(old).unwrap();
    scene.close(old, Ending::Lost);
    let new = scene.try_open(A, Some("10.0.0.2")).0;
    scene.write(new).unwrap();
    for address in [Some("10.0.0.1"), Some("fd00::1"), None] {
        assert_eq!(scene.try_open(A, address).1, RECONNECTED);
    }
    scene.close(new, Ending::Lost);
    for host in ["10.0.0.2", "named"] {
        let host = scene.try_open(A, Some(host)).0;
        assert_eq!(scene.write(host), Ok(()));
    }
}

#[test]
fn a_migration_between_hosts_without_certificates_outlives_a_restart_of_their_gateway() {
    for destination_connects_first in [true, false] {
        let mut scene = Scene::new(Access::Exclusive);
        let source = scene.try_open(A, Some("10.0.0.1")).0;
        scene.write(source).unwrap();
        if destination_connects_first {
            scene.try_open(A, Some("10.0.0.2")).1.unwrap();
        }
        scene.boots[A] += 1;
        let [source, destination] =
            ["10.0.0.1", "10.0.0.2"].map(|address| scene.try_open(A, Some(address)).0);
        let verdicts = [source, destination, source].map(|host| scene.write(host));
        assert_eq!(verdicts, [Ok(()), Ok(()), REPLACED]);
    }
}

#[test]
fn a_lost_writer_without_a_certificate_gets_no_newer_rank_by_another_address() {
    let mut scene = Scene::new(Access::Exclusive);
    let old = scene.try_open(A, Some("10.0.0.1")).0;
    scene.write(old).unwrap();
    scene.close(old, Ending::Lost);
    let (new, old) = (scene.open(B), scene.try_open(A, Some("10.0.0.2")).0);
    assert_eq!([new, old].map(|host| scene.write(host)), [Ok(()), REPLACED]);
}

#[test]
fn connections_that_were_lost_from_many_addresses_do_not_fill_the_table() {
    let mut scene = Scene::new(Access::Exclusive);
    let writer = scene.try_open(A, Some("10.0.0.1")).0;
    scene.write(writer).unwrap();
    scene.close(writer, Ending::Lost);
    for reader in 0..2 * GATEWAY_SESSIONS_MAX {
        let (reader, opened) = scene.try_open(A, Some(&format!("10.0.1.{reader}")));
        assert_eq!(opened, Ok(()));
        scene.close(reader, Ending::Lost);
    }
    let (new, writer) = (scene.open(B), scene.try_open(A, Some("10.0.0.1")).0);
    assert_eq!([writer, new, writer].map(|host| scene.write(host)), [Ok(()), Ok(()), REPLACED]);
    for address in ["10.0.0.1", "10.0.1.0", "10.0.1.100", "10.0.2.0"] {
        assert_eq!(scene.try_open(A, Some(address)).1, RECONNECTED);
    }
}

#[test]
fn a_connection_that_only_reads_does_not_hide_a_client_that_was_lost() {
    for probe_closes in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        scene.writer(A);
        scene.boots[A] += 1;
        let probe = scene.open(A);
        if probe_closes {
            scene.close(probe, Ending::ByClient);
        }
        scene.writer(B);
        assert_eq!(scene.try_open(A, None).1, RECONNECTED);
    }
}

/// `second` was open before `first` was lost, so it is not that connection's reconnection.
#[test]
fn a_session_does_not_take_the_place_of_one_that_was_lost_after_it_opened() {
    for (first_writes, reconnects) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut scene = Scene::new(Access::Exclusive);
        let earlier = scene.writer(A);
        scene.close(earlier, Ending::Lost);
        let (first, second) = (scene.open(A), scene.open(A));
        if first_writes {
            scene.write(first).unwrap();
        }
        scene.close(first, Ending::Lost);
        scene.write(second).unwrap();
        if reconnects {
            scene.writer(A);
        }
        scene.writer(B);
        assert_eq!(scene.try_open(A, None).1, if reconnects { Ok(()) } else { RECONNECTED });
    }
}

#[test]
fn nor_does_a_connection_to_a_shared_volume() {
    let mut scene = Scene::new(Access::Shared);
    let since = scene.policy().access;
    let register = |writes| SessionChange::Register { host: None, since, writes };
    let [first, second] = [0, 1].map(|it| scene.host(A, Connection::Session(SessionNumber(it))));
    scene.change(first, register(true)).unwrap();
    scene.change(second, register(false)).unwrap();
    scene.close(first, Ending::Lost);
    scene.change(second, register(true)).unwrap();
    scene.set(Access::Exclusive);
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn nor_does_one_that_the_log_first_hears_of_when_it_begins_to_write() {
    let mut scene = Scene::new(Access::Shared);
    let register = SessionChange::Register { host: None, since: AccessEpoch(0), writes: true };
    let [first, second] = [0, 1].map(|it| scene.host(A, Connection::Session(SessionNumber(it))));
    scene.change(first, register.clone()).unwrap();
    scene.close(first, Ending::Lost);
    scene.change(second, register).unwrap();
    scene.close(second, Ending::ByClient);
    scene.set(Access::Exclusive);
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn a_client_that_has_replaced_each_lost_connection_may_migrate_back() {
    let mut scene = Scene::new(Access::Exclusive);
    let earlier = scene.writer(A);
    scene.close(earlier, Ending::Lost);
    let (first, second) = (scene.open(A), scene.open(A));
    scene.write(first).unwrap();
    scene.write(second).unwrap();
    scene.close(first, Ending::Lost);
    let third = scene.open(A);
    scene.close(second, Ending::Lost);
    scene.writer(A);
    scene.write(third).unwrap();
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, Ok(()));
}

#[test]
fn a_close_without_a_disconnect_is_trusted_only_of_the_source_of_a_migration() {
    for (migrates, verdict) in [(true, Ok(())), (false, RECONNECTED)] {
        for closes_first in [false, true] {
            let mut scene = Scene::new(Access::Exclusive);
            let (old, new) = (scene.writer(A), scene.open(B));
            if migrates {
                scene.write(old).unwrap();
            }
            if !closes_first {
                scene.write(new).unwrap();
            }
            scene.close(old, Ending::WithoutDisconnect);
            scene.write(new).unwrap();
            assert_eq!(scene.try_open(A, None).1, verdict);
        }
    }
}

#[test]
fn lost_sessions_do_not_fill_the_table() {
    let mut scene = Scene::new(Access::Exclusive);
    for _ in 0..3 {
        let hosts = Vec::from_iter((0..GATEWAY_SESSIONS_MAX / 2).map(|_| scene.open(A)));
        hosts.into_iter().for_each(|host| scene.close(host, Ending::Lost));
    }
}

#[test]
fn a_promoted_log_recognises_a_later_session_of_the_same_writer() {
    let mut survivor = Scene::new(Access::Exclusive);
    let earlier = survivor.writer(A);
    survivor.close(earlier, Ending::ByClient);
    let mut promoted = survivor.clone();
    survivor.writer(A);
    promoted.requests = survivor.requests;
    promoted.promote();
    promoted.order(survivor.policy());
    promoted.writer(B);
    promoted.boots[A] += 1;
    assert_eq!(promoted.try_open(A, None).1, RECONNECTED);
}

#[test]
fn a_writer_of_a_shared_volume_that_was_lost_is_fenced_unless_it_has_come_back() {
    for (comes_back, verdict) in [(false, RECONNECTED), (true, Ok(()))] {
        let mut scene = Scene::new(Access::Shared);
        let register = |scene: &mut Scene| {
            let host = scene.host(A, Connection::Session(SessionNumber(0)));
            let since = AccessEpoch(0);
            for writes in [false, true] {
                scene.change(host, SessionChange::Register { host: None, since, writes }).unwrap();
            }
            host
        };
        register(&mut scene);
        scene.boots[A] += 1;
        if comes_back {
            let again = register(&mut scene);
            scene.close(again, Ending::ByClient);
        }
        scene.set(Access::Exclusive);
        scene.writer(B);
        assert_eq!(scene.try_open(A, None).1, verdict);
    }
}

#[test]
fn one_gateway_cannot_fill_the_table() {
    let mut scene = Scene::new(Access::Exclusive);
    (0..GATEWAY_SESSIONS_MAX).for_each(|_| _ = scene.open(A));
    assert_eq!(scene.try_open(A, None).1, Err(Failure::TooManySessions));
    scene.writer(B);
}

#[test]
fn a_promotion_does_not_bring_back_a_stamp_that_the_survivor_had_replaced() {
    let mut scene = Scene::new(Access::Exclusive);
    let mut old = scene.open(B);
    let (known, stamp) = (Some(old.token.stamp), WriterStamp(7));
    let start = SessionChange::StartWriting { token: old.token, known, stamp, waited: None };
    scene.change(old, start).unwrap();
    old.token.stamp = stamp;
    scene.change_views(1);
    scene.write(old).unwrap();

    scene.promote();
    let Err(Failure::OldStamp(current)) = scene.write(old) else { panic!("it has landed") };
    old.token.stamp = current;
    scene.write(old).unwrap();
}

/// A promoted log, and a host whose gateway has the volume as the lost survivor had shared it.
fn with_given_up_sharing(mut promoted: Scene) -> (Scene, Host) {
    let mut survivor = promoted.clone();
    survivor.set(Access::Shared);
    promoted.promote();
    (promoted, survivor.sessionless(A))
}

#[test]
fn a_write_after_a_promotion_fences_the_connections_of_a_sharing_that_was_given_up() {
    for has_written in [false, true] {
        let (mut scene, old) = with_given_up_sharing(Scene::new(Access::Exclusive));
        if has_written {
            scene.write(old).unwrap();
        }
        scene.writer(B);
        assert_eq!(scene.write(old), REPLACED);

        // The catalog may learn of the sharing later. Only a new one lets hosts in.
        let Connection::Sessionless(access) = old.token.connection else { unreachable!() };
        scene.order(FencePolicy { access, ..FencePolicy::default() });
        assert_eq!(scene.write(old), REPLACED);
        scene.set(Access::Shared);
        scene.write(scene.sessionless(A)).unwrap();
    }
}

#[test]
fn so_does_one_by_the_writer_from_before_it_and_a_migration_goes_on() {
    let mut scene = Scene::new(Access::Exclusive);
    let (source, destination) = (scene.writer(B), scene.open(C));
    let (mut scene, old) = with_given_up_sharing(scene);
    scene.write(source).unwrap();
    assert_eq!(scene.write(old), REPLACED);
    scene.order(scene.policy());
    scene.write(source).unwrap();
    scene.write(destination).unwrap();
    assert_eq!(scene.write(source), REPLACED);
}

#[test]
fn readers_of_a_shared_volume_leave_room_for_its_writers() {
    let mut scene = Scene::new(Access::Shared);
    let mut register = |number, writes| {
        let host = scene.host(A, Connection::Session(SessionNumber(number as u64)));
        scene.change(host, SessionChange::Register { host: None, since: AccessEpoch(0), writes })
    };
    (0..=GATEWAY_SESSIONS_MAX).for_each(|number| _ = register(number, false));
    register(GATEWAY_SESSIONS_MAX, true).unwrap();
}

#[test]
fn a_promoted_log_learns_whom_the_survivor_had_fenced_unless_they_were_let_in_again() {
    for (unfence_requests, verdict) in [(0, RECONNECTED), (1, Ok(()))] {
        let mut promoted = Scene::new(Access::Exclusive);
        let mut survivor = promoted.clone();
        survivor.writer(A);
        survivor.writer(C);
        survivor.writer(C);
        survivor.order(FencePolicy { unfence_requests, ..survivor.policy() });
        promoted.requests = survivor.requests;
        promoted.promote();
        promoted.order(survivor.policy());
        promoted.writer(B);
        promoted.boots[A] += 1;
        assert_eq!(promoted.try_open(A, None).1, verdict);
    }
}

#[test]
fn an_unfence_before_a_promotion_lifts_the_survivors_fence_and_keeps_its_writer() {
    let mut promoted = Scene::new(Access::Exclusive);
    let first = promoted.writer(B);
    let mut survivor = promoted.clone();
    survivor.writer(A);
    promoted.requests = survivor.requests;
    promoted.promote();
    promoted.order(FencePolicy { unfence_requests: 1, ..survivor.policy() });
    assert_eq!(promoted.write(first), REPLACED);
    promoted.close(first, Ending::Lost);
    promoted.writer(B);
    promoted.boots[A] += 1;
    assert_eq!(promoted.try_open(A, None).1, RECONNECTED);
}

#[test]
fn hosts_whose_names_collide_in_a_hash_of_32_bits_fence_each_other() {
    let mut scene = Scene::new(Access::Exclusive);
    let [old, new] = ["hv-218.rack486", "hv-353.rack130"].map(|it| scene.try_open(A, Some(it)).0);
    assert_eq!([old, new, old].map(|host| scene.write(host)), [Ok(()), Ok(()), REPLACED]);
}

/// The guest crashes at B and is started at A, where it is cut off. It is started at B again after
/// so many `volume unfence`. Returns the verdict on the old guest's reconnection.
fn fail_back_after(requests: u64) -> Result<(), Failure> {
    let mut scene = Scene::new(Access::Exclusive);
    for gateway in [B, A] {
        let guest = scene.writer(gateway);
        scene.close(guest, Ending::Lost);
    }
    for unfence_requests in 1..=requests {
        scene.order(FencePolicy { unfence_requests, ..scene.policy() });
    }
    scene.writer(B);
    scene.try_open(A, None).1
}

#[test]
fn lifting_a_fence_does_not_forget_a_writer_that_is_cut_off() {
    assert_eq!(fail_back_after(1), RECONNECTED);
}

/// The first `volume set --access exclusive` after a promotion takes a new epoch.
#[test]
fn nor_does_it_in_a_new_epoch() {
    let mut scene = Scene::new(Access::Exclusive);
    for gateway in [B, A] {
        let guest = scene.writer(gateway);
        scene.close(guest, Ending::Lost);
    }
    scene.promote();
    let access = AccessEpoch::first_after(1).with(Access::Exclusive);
    scene.order(FencePolicy { access, ..scene.policy() });
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

/// Writes to a shared volume make no takeover, so any client may have been its writer.
#[test]
fn nor_does_it_forget_one_that_began_while_the_volume_was_shared() {
    let mut scene = Scene::new(Access::Exclusive);
    let crashed = scene.writer(B);
    scene.close(crashed, Ending::Lost);
    scene.writer(C);
    let shared = scene.policy().access.with(Access::Shared);
    scene.order(FencePolicy { access: shared, ..scene.policy() });
    let guest = scene.open(A);
    scene.order(FencePolicy { access: shared.with(Access::Exclusive), ..scene.policy() });
    scene.close(guest, Ending::Lost);
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn a_host_that_crashed_while_the_volume_was_shared_spares_no_older_connection() {
    let mut scene = Scene::new(Access::Exclusive);
    let crashed = scene.open(B);
    scene.close(crashed, Ending::Lost);
    let shared = scene.policy().access.with(Access::Shared);
    scene.order(FencePolicy { access: shared.with(Access::Exclusive), ..scene.policy() });
    let held_up = scene.open(A);
    scene.writer(B);
    assert_eq!(scene.write(held_up), REPLACED);
}

#[test]
fn a_source_that_has_yet_to_write_spares_a_destination_that_connected_before_its_loss() {
    let mut scene = Scene::new(Access::Exclusive);
    let (source, destination) = (scene.open(A), scene.open(B));
    scene.close(source, Ending::Lost);
    let again = scene.writer(A);
    let verdicts = [again, destination, again].map(|host| scene.write(host));
    assert_eq!(verdicts, [Ok(()), Ok(()), REPLACED]);
}

/// The log has the same entries as in the next test, which needs the other verdict.
#[test]
fn a_reader_that_was_killed_on_a_crashed_host_spares_no_older_connection() {
    let mut scene = Scene::new(Access::Exclusive);
    let crashed = scene.open(A);
    scene.close(crashed, Ending::Lost);
    let (reader, held_up) = (scene.open(A), scene.open(B));
    scene.close(reader, Ending::Lost);
    scene.writer(A);
    assert_eq!(scene.write(held_up), REPLACED);
}

/// See `journal/bugs/new-change-of-access-hides-the-writer.md`.
#[test]
#[should_panic(expected = "the destination has been fenced")]
fn known_issue_a_source_that_has_yet_to_write_and_had_reconnected_fences_its_destination() {
    let mut scene = Scene::new(Access::Exclusive);
    let earlier = scene.open(A);
    scene.close(earlier, Ending::Lost);
    let (source, destination) = (scene.open(A), scene.open(B));
    scene.close(source, Ending::Lost);
    scene.writer(A);
    assert!(scene.write(destination).is_ok(), "the destination has been fenced");
}

/// See `journal/bugs/new-change-of-access-hides-the-writer.md`.
#[test]
#[should_panic(expected = "the older connection has been spared")]
fn known_issue_a_new_guest_on_the_writers_host_spares_an_older_connection() {
    let mut scene = Scene::new(Access::Exclusive);
    let crashed = scene.writer(B);
    scene.close(crashed, Ending::Lost);
    let held_up = scene.open(A);
    scene.writer(B);
    assert!(scene.write(held_up).is_err(), "the older connection has been spared");
}

#[test]
fn a_recalled_client_is_not_fenced_by_a_writer_from_before_the_volume_was_shared() {
    for (since, verdict) in [(0, RECONNECTED), (2, Ok(()))] {
        let mut scene = Scene::new(Access::Exclusive);
        scene.writer(B);
        let shared = scene.policy().access.with(Access::Shared);
        scene.order(FencePolicy { access: shared.with(Access::Exclusive), ..scene.policy() });
        recall_missed(&mut scene, since, false);
        assert_eq!(scene.try_open(A, None).1, verdict);
    }
}

#[test]
fn an_unfence_with_no_fence_to_lift_does_not_forget_a_writer_that_is_cut_off() {
    assert_eq!(fail_back_after(2), RECONNECTED);
}

#[test]
fn nor_a_guest_that_was_cut_off_before_its_first_write() {
    let mut scene = Scene::new(Access::Exclusive);
    let (crashed, cut_off) = (scene.writer(C), scene.open(A));
    [crashed, cut_off].into_iter().for_each(|host| scene.close(host, Ending::Lost));
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    scene.writer(B);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn an_unfence_empties_a_table_that_lost_sessions_have_filled() {
    let mut scene = Scene::new(Access::Exclusive);
    for number in 0..GATEWAY_SESSIONS_MAX {
        let host = scene.try_open(A, Some(&format!("vm{number}"))).0;
        scene.close(host, Ending::Lost);
    }
    assert_eq!(scene.try_open(A, Some("new")).1, Err(Failure::TooManySessions));
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    assert_eq!(scene.try_open(A, Some("new")).1, Ok(()));
}

#[test]
fn a_takeover_with_the_rank_of_a_lost_reader_fences_the_former_writers_older_connections() {
    let mut scene = Scene::new(Access::Exclusive);
    let (first, reader) = (scene.writer(A), scene.open(B));
    scene.close(reader, Ending::Lost);
    scene.close(first, Ending::ByClient);
    let (old, other) = (scene.open(A), scene.open(C));
    let (taker, newer) = (scene.open(B), scene.open(A));
    assert_eq!([taker, old, taker].map(|host| scene.write(host)), [Ok(()), REPLACED, Ok(())]);
    assert_eq!([other, newer].map(|host| scene.write(host)), [REPLACED, Ok(())]);
}

/// Gateway A restarts, and recalls a session that the log has missed, from the epoch `since`.
fn recall_missed(scene: &mut Scene, since: u64, was_logged: bool) {
    let missed = scene.host(A, Connection::Session(SessionNumber(u64::from(u32::MAX))));
    let lost = LostSession { since: AccessEpoch(since), was_logged, ..scene.saved(missed) };
    scene.restart_and_recall(vec![lost]);
}

#[test]
fn a_session_that_a_promotion_has_given_up_is_recalled() {
    for recalls_first in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        scene.promote();
        if recalls_first {
            recall_missed(&mut scene, 1, true);
        }
        let writer = scene.writer(B);
        recall_missed(&mut scene, 1, true);
        assert_eq!(scene.try_open(A, None).1, RECONNECTED);
        scene.write(writer).unwrap();
    }
}

/// A guest writes at B, and a reader connects at A. The guest is killed, and restarted at B after a
/// promotion, with the rank that it had.
fn promoted_with_a_reader(is_reader_lost: bool) -> (Scene, Host) {
    let mut scene = Scene::new(Access::Exclusive);
    let (first, reader) = (scene.writer(B), scene.open(A));
    if is_reader_lost {
        scene.close(reader, Ending::Lost);
    }
    scene.close(first, Ending::Lost);
    scene.promote();
    let writer = scene.writer(B);
    (scene, writer)
}

#[test]
fn a_session_that_was_lost_before_the_promotion_does_not_hide_a_recalled_one() {
    let (mut scene, writer) = promoted_with_a_reader(true);
    recall_missed(&mut scene, 1, true);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
    scene.write(writer).unwrap();
}

#[test]
fn a_recall_is_fenced_in_a_new_epoch_that_has_no_writer_yet() {
    let (mut scene, _) = promoted_with_a_reader(true);
    let access = scene.policy().access.with(Access::Shared).with(Access::Exclusive);
    scene.order(FencePolicy { access, ..scene.policy() });
    recall_missed(&mut scene, 1, true);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn a_recall_does_not_fence_the_destination_of_a_migration() {
    for is_reader_lost in [false, true] {
        let (mut scene, source) = promoted_with_a_reader(is_reader_lost);
        let mut lost = Vec::new();
        for _restart in 0..2 {
            let destination = scene.open(A);
            lost.push(scene.saved(destination));
            scene.restart_and_recall(lost.clone());
            scene.write(source).unwrap();
        }
        scene.writer(A);
    }
}

/// The recall is about a guest on the survivor.
#[test]
fn a_session_that_was_open_at_the_promotion_does_not_hide_a_recalled_one() {
    let (mut scene, writer) = promoted_with_a_reader(false);
    recall_missed(&mut scene, 1, true);
    let (again, _) = scene.try_open(A, None);
    assert_eq!([again, writer].map(|host| scene.write(host)), [RECONNECTED, Ok(())]);
}

#[test]
fn a_loss_that_only_the_survivor_recorded_is_recalled_when_a_session_opens() {
    for opens_before_the_split in [false, true] {
        let mut survivor = Scene::new(Access::Exclusive);
        let before = survivor.clone();
        let old = survivor.writer(A);
        let mut promoted = if opens_before_the_split { survivor.clone() } else { before };
        let lost = survivor.saved(old);
        promoted.requests = survivor.requests;
        promoted.promote();
        promoted.writer(B);
        assert_eq!(promoted.open_after(&lost).1, RECONNECTED);
    }
}

#[test]
fn a_client_that_is_recalled_while_the_volume_is_shared_stays_replaced() {
    let mut scene = Scene::new(Access::Exclusive);
    scene.promote();
    scene.writer(B);
    scene.set(Access::Shared);
    recall_missed(&mut scene, 1, true);
    scene.set(Access::Exclusive);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn an_unfence_does_not_let_in_a_client_that_has_yet_to_be_recalled() {
    let mut scene = Scene::new(Access::Exclusive);
    scene.promote();
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    scene.writer(B);
    recall_missed(&mut scene, 1, true);
    assert_eq!(scene.try_open(A, None).1, RECONNECTED);
}

#[test]
fn the_losses_at_one_gateway_do_not_make_the_log_forget_those_at_another() {
    let mut scene = Scene::new(Access::Exclusive);
    let old = scene.writer(A);
    let lost = scene.saved(old);
    scene.close(old, Ending::Lost);
    scene.writer(B);
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    for _ in 0..8 * GATEWAY_ENDED_MAX {
        let reader = scene.open(C);
        scene.close(reader, Ending::Lost);
    }
    scene.log.fences()[&VOLUME].validate().unwrap();
    scene.promote();
    assert_eq!(scene.open_after(&lost).1, Ok(()));
}

#[test]
fn a_recall_keeps_out_no_client_that_nobody_has_replaced() {
    let mut scene = Scene::new(Access::Exclusive);
    scene.promote();
    for _as_the_writer_too in 0..2 {
        recall_missed(&mut scene, 1, true);
        scene.writer(A);
    }
}

#[test]
fn nor_one_that_the_operator_has_let_in_again() {
    for is_promoted in [false, true] {
        let mut scene = Scene::new(Access::Exclusive);
        let old = scene.writer(A);
        let lost = scene.saved(old);
        if is_promoted {
            scene.promote();
        }
        scene.writer(B);
        scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
        scene.restart_and_recall(vec![lost.clone()]);
        scene.promote();
        let (new, _) = scene.open_after(&lost);
        scene.write(new).unwrap();
    }
}

#[test]
fn nor_the_source_of_a_migration_that_was_killed() {
    let mut scene = Scene::new(Access::Exclusive);
    scene.promote();
    let (source, destination) = (scene.writer(A), scene.open(B));
    [source, destination].into_iter().for_each(|host| scene.write(host).unwrap());
    scene.change(source, SessionChange::Recall(vec![scene.saved(source)])).unwrap();
    scene.close(source, Ending::WithoutDisconnect);
    scene.writer(A);
}

#[test]
fn a_reader_that_the_log_never_heard_of_is_recalled() {
    for others in [0, GATEWAY_SESSIONS_MAX] {
        let mut scene = Scene::new(Access::Shared);
        readers(&mut scene, others);
        recall_missed(&mut scene, 0, false);
        scene.set(Access::Exclusive);
        scene.writer(B);
        assert_eq!(scene.try_open(A, None).1, RECONNECTED);
    }
}

/// See `journal/bugs/L10-fenced-client-returns.md`. Its gateway has lost its folder, and recalls nothing.
#[test]
#[should_panic(expected = "it has taken the volume back")]
fn known_issue_a_writer_that_only_the_lost_survivor_knew_takes_the_volume_back() {
    let mut promoted = Scene::new(Access::Exclusive);
    let mut survivor = promoted.clone();
    survivor.writer(A);
    promoted.promote();
    promoted.writer(B);
    promoted.boots[A] += 1;
    let (again, _) = promoted.try_open(A, None);
    assert!(promoted.write(again).is_err(), "it has taken the volume back");
}

/// Registers so many readers of a shared volume through gateway A, each with a name of its own.
fn readers(scene: &mut Scene, count: usize) -> Vec<Host> {
    let register = |number| {
        let reader = scene.host(A, Connection::Session(SessionNumber(number as u64)));
        let (host, since) = (Some(format!("vm{number}")), AccessEpoch(0));
        _ = scene.change(reader, SessionChange::Register { host, since, writes: false });
        reader
    };
    (0..count).map(register).collect()
}

#[test]
fn a_reader_that_the_log_had_no_room_for_is_fenced_if_it_is_lost() {
    for count in [GATEWAY_SESSIONS_MAX, 2 * UNLISTED_MAX] {
        for ending in [None, Some(Ending::Lost), Some(Ending::WithoutDisconnect)] {
            let mut scene = Scene::new(Access::Shared);
            let mut others = readers(&mut scene, count);
            let last = others.pop().unwrap();
            others.into_iter().for_each(|it| scene.close(it, Ending::ByClient));
            match ending {
                Some(ending) => scene.close(last, ending),
                None => scene.boots[A] += 1,
            }
            scene.set(Access::Exclusive);
            scene.writer(B);
            let name = format!("vm{}", count - 1);
            assert_eq!(scene.try_open(A, Some(&name)).1, RECONNECTED);
            scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
            assert_eq!(scene.try_open(A, Some(&name)).1, Ok(()));
        }
    }
}

#[test]
fn such_readers_leave_no_trace_if_they_close_or_get_sessions_of_their_own() {
    let mut scene = Scene::new(Access::Shared);
    let mut others = readers(&mut scene, GATEWAY_SESSIONS_MAX);
    let last = others.pop().unwrap();
    others.into_iter().for_each(|it| scene.close(it, Ending::ByClient));
    scene.set(Access::Exclusive);
    let (host, since) = (Some("last".into()), AccessEpoch(0));
    scene.change(last, SessionChange::Register { host, since, writes: false }).unwrap();
    scene.boots[A] += 1;
    scene.writer(B);
    assert_eq!(scene.try_open(A, Some("last")).1, RECONNECTED);
    assert_eq!(scene.try_open(A, Some("vm20")).1, Ok(()));
}

/// Fills the share of `gateway` with writers of a shared volume, and returns them.
fn fill_with_writers(scene: &mut Scene, gateway: u32) -> Vec<Host> {
    let register = |number| {
        let host = scene.host(A, Connection::Session(SessionNumber(number as u64)));
        let host = Host { gateway: GatewayId(gateway), ..host };
        let register = SessionChange::Register { host: None, since: AccessEpoch(0), writes: true };
        scene.change(host, register).map(|()| host).unwrap()
    };
    (0..GATEWAY_SESSIONS_MAX).map(register).collect()
}

/// A writer of a shared volume registers at A while these `gateways` are full, and is lost. Returns
/// the verdict on its reconnection after a takeover.
fn lose_a_writer_beside_full(gateways: &[u32], has_registered: bool) -> Result<(), Failure> {
    let mut scene = Scene::new(Access::Shared);
    let others = Vec::from_iter(gateways.iter().flat_map(|it| fill_with_writers(&mut scene, *it)));
    let last = scene.host(A, Connection::Session(SessionNumber(1 << 20)));
    for writes in [false, true].into_iter().filter(|writes| *writes || has_registered) {
        let (host, since) = (Some("last".into()), AccessEpoch(0));
        _ = scene.change(last, SessionChange::Register { host, since, writes });
    }
    scene.close(last, Ending::Lost);
    others.into_iter().for_each(|it| scene.close(it, Ending::ByClient));
    scene.set(Access::Exclusive);
    scene.writer(B);
    scene.try_open(A, Some("last")).1
}

#[test]
fn a_writer_that_its_gateway_had_no_room_for_is_fenced_if_it_is_lost() {
    for has_registered in [false, true] {
        assert_eq!(lose_a_writer_beside_full(&[A as u32], has_registered), RECONNECTED);
    }
}

#[test]
fn so_is_one_that_a_full_table_had_no_room_for() {
    for has_registered in [false, true] {
        assert_eq!(lose_a_writer_beside_full(&[4, 5, 6, 7], has_registered), RECONNECTED);
    }
}

/// Runs `crowded` while writers of other gateways fill the table, and then has B take over. Returns
/// the verdict on a new connection at A.
fn after_a_full_table(crowded: impl FnOnce(&mut Scene)) -> Result<(), Failure> {
    let mut scene = Scene::new(Access::Shared);
    let others = Vec::from_iter((4..8).flat_map(|it| fill_with_writers(&mut scene, it)));
    crowded(&mut scene);
    scene.log.fences()[&VOLUME].validate().unwrap();
    others.into_iter().for_each(|it| scene.close(it, Ending::ByClient));
    scene.set(Access::Exclusive);
    let writer = scene.writer(B);
    let verdict = scene.try_open(A, Some("vm0")).1;
    scene.close(writer, Ending::Lost);
    scene.writer(B);
    scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
    scene.writer(A);
    verdict
}

#[test]
fn a_full_table_notices_a_restart_and_a_recall_and_holds_nothing_against_a_clean_close() {
    let restart = |scene: &mut Scene| {
        readers(scene, 1);
        scene.boots[A] += 1;
    };
    assert_eq!(after_a_full_table(restart), RECONNECTED);
    assert_eq!(after_a_full_table(|scene| recall_missed(scene, 0, false)), RECONNECTED);
    let close = |scene: &mut Scene| {
        readers(scene, 2);
        readers(scene, 2).into_iter().for_each(|it| scene.close(it, Ending::ByClient));
        scene.boots[A] += 1;
    };
    assert_eq!(after_a_full_table(close), Ok(()));
}

#[test]
fn a_stand_in_keeps_out_a_gateways_clients_only_after_a_promotion_that_has_given_it_up() {
    for (is_given_up, verdict) in [(false, Ok(())), (true, RECONNECTED)] {
        let mut scene = Scene::new(Access::Exclusive);
        let reader = scene.open(A);
        let stand_in = scene.saved(reader).to_stand_in();
        scene.close(reader, Ending::ByClient);
        if !is_given_up {
            scene.restart_and_recall(vec![stand_in.clone()]);
        }
        scene.promote();
        scene.writer(B);
        scene.restart_and_recall(vec![stand_in.clone()]);
        assert_eq!(scene.try_open(A, Some("vm")).1, verdict);
        scene.order(FencePolicy { unfence_requests: 1, ..scene.policy() });
        assert_eq!(scene.open_after(&stand_in).1, Ok(()));
    }
}

/// See `journal/bugs/L10-fenced-client-returns.md`.
#[test]
#[should_panic(expected = "the write that was left behind has landed")]
fn known_issue_a_host_that_goes_back_to_an_older_connection_is_overwritten_by_its_newer_one() {
    let mut scene = Scene::new(Access::Exclusive);
    let (older, newer) = (scene.writer(A), scene.open(B));
    scene.write(older).unwrap();
    assert!(scene.write(newer).is_err(), "the write that was left behind has landed");
}

/// See `journal/bugs/L10-fenced-client-returns.md`.
#[test]
#[should_panic(expected = "it has taken the volume back")]
fn known_issue_a_writer_whose_proxy_closed_beside_a_newer_connection_takes_the_volume_back() {
    let mut scene = Scene::new(Access::Exclusive);
    let (old, new) = (scene.writer(A), scene.open(B));
    scene.write(old).unwrap();
    scene.close(old, Ending::WithoutDisconnect);
    scene.write(new).unwrap();
    let (again, _) = scene.try_open(A, None);
    assert!(scene.write(again).is_err(), "it has taken the volume back");
}

/// See `journal/bugs/L10-fenced-client-returns.md`.
#[test]
#[should_panic(expected = "it has taken the volume back")]
fn known_issue_a_client_whose_place_another_has_taken_takes_the_volume_back() {
    let mut scene = Scene::new(Access::Exclusive);
    let old = scene.writer(A);
    scene.close(old, Ending::Lost);
    let other = scene.writer(A);
    scene.close(other, Ending::ByClient);
    scene.writer(B);
    let (again, _) = scene.try_open(A, None);
    assert!(scene.write(again).is_err(), "it has taken the volume back");
}

/// See `journal/bugs/new-lost-reader-spares-the-former-writer.md`.
#[test]
#[should_panic(expected = "the older connection has been spared")]
fn known_issue_a_new_guest_where_a_reader_was_lost_spares_a_connection_from_before_that() {
    let mut scene = Scene::new(Access::Exclusive);
    let (reader, held_up) = (scene.open(B), scene.open(A));
    scene.close(reader, Ending::Lost);
    scene.writer(B);
    assert!(scene.write(held_up).is_err(), "the older connection has been spared");
}

/// See `journal/bugs/new-epochs-rest-on-the-clock.md`. The catalog has forgotten the sharing.
#[test]
#[should_panic(expected = "the replaced host has written")]
fn known_issue_a_sharing_that_only_a_gateway_ever_had_keeps_its_hosts_unfenced() {
    let mut scene = Scene::new(Access::Exclusive);
    let old = scene.host(A, Connection::Sessionless(scene.policy().access.with(Access::Shared)));
    scene.writer(B);
    assert!(scene.write(old).is_err(), "the replaced host has written");
}

/// A gateway registers a connection again if it has had no answer.
#[test]
fn nor_does_a_reader_that_took_the_last_room_and_was_registered_twice() {
    let mut scene = Scene::new(Access::Shared);
    readers(&mut scene, GATEWAY_SESSIONS_MAX / 4);
    for reader in readers(&mut scene, GATEWAY_SESSIONS_MAX / 4) {
        scene.close(reader, Ending::ByClient);
    }
    scene.boots[A] += 1;
    scene.set(Access::Exclusive);
    scene.writer(B);
    assert_eq!(scene.try_open(A, Some("new")).1, Ok(()));
}

/// See `journal/bugs/L10-fenced-client-returns.md`. Its gateway died during an outage, and lost its folder.
#[test]
#[should_panic(expected = "it has taken the volume back")]
fn known_issue_a_reader_that_the_log_never_heard_of_takes_the_volume_back() {
    let mut scene = Scene::new(Access::Shared);
    let _unregistered = scene.sessionless(A);
    scene.boots[A] += 1;
    scene.set(Access::Exclusive);
    scene.writer(B);
    let (again, _) = scene.try_open(A, None);
    assert!(scene.write(again).is_err(), "it has taken the volume back");
}

/// See `journal/bugs/L9-detached-host-writes-on.md`.
#[test]
#[should_panic(expected = "the detached host has written")]
fn known_issue_a_detached_host_that_shows_no_certificate_writes_as_any_other_would() {
    let mut scene = Scene::new(Access::Shared);
    let revoked = Revocations::default().and_name(NameHash::of("vm"));
    scene.order(FencePolicy { revoked, ..FencePolicy::default() });
    let unnamed = scene.sessionless(A);
    assert!(scene.write(unnamed).is_err(), "the detached host has written");
}
