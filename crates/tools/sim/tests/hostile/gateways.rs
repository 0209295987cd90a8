//! What the holder of a gateway's credential can do with volumes that are not attached to it.

use twinsite_protocol::gateway::{Command, RouterInput, VolumeAddress};
use twinsite_protocol::log::{FenceUpdate, Write};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::fence::{
    Applicant, AttachmentEpoch, Detachment, FenceChange, FencePolicy, Fenced, FencingToken,
    GrantId, NameHash, Newcomer, Revocations, SeatRequest,
};
use twinsite_protocol::types::ids::{GatewayId, GroupKey, Peer, Site, VolumeId};
use twinsite_protocol::types::layout::VolumeSpec;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::position::{Index, Origin, RequestId};
use twinsite_protocol::types::scope::{Enforcement, Pass, Scope, Scopes, Warrant};
use twinsite_protocol::types::snapshot::Bitmaps;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::{Absence, CutOffIn, GroupMessage, Message, Reply, Request};

use crate::cluster::*;

const THIEF: Peer = GATEWAYS[0];
const HONEST: Peer = GATEWAYS[1];
/// It shares the shard of the thief's own volume.
const NEIGHBOUR: VolumeAddress = VolumeAddress { volume: VolumeId(12), ..OWN };
const FIRST_BLOCK: Extent = Extent { offset: 0, len: BLOCK };

fn sealed(key: GroupKey, gateway: u64, of: VolumeAddress, name: &str) -> Pass {
    let (is_own, epoch, follows) = (name == "own", AttachmentEpoch(1), Detachment(0));
    let warrant = Warrant { name: name.into(), is_own, epoch, follows };
    Pass::new(key, GatewayId(gateway), (of.shard, of.volume), vec![warrant])
}

fn pass(gateway: u64, of: VolumeAddress, name: &str) -> Pass {
    sealed(GroupKey::default(), gateway, of, name)
}

impl Cluster {
    fn set_scope_of_thief(&mut self, scope: Scope) {
        let scopes = Scopes {
            enforcement: (1, Enforcement::All),
            gateways: [(GatewayId(0), (1, scope))].into(),
        };
        self.tell_nodes(|| NodeInput::Scopes(scopes.clone()));
    }

    fn give_to_thief(&mut self, of: VolumeAddress, name: &str) {
        self.tell_gateway(THIEF, RouterInput::Passes(vec![(of.group, pass(0, of, name))]));
    }

    fn last_entry(&mut self, of: VolumeAddress) -> Option<Index> {
        match self.call(HONEST, of, Command::Describe) {
            Ok(Outcome::Described(it)) => Some(it.now),
            _ => None,
        }
    }

    /// Returns the token of a new process that has asked for a seat.
    fn seat(&mut self, gateway: Peer, of: VolumeAddress, seat: &str) -> FencingToken {
        let applicant = Applicant { seat: Some(seat.into()), ..Default::default() };
        let issue = FenceChange::Issue { applicant: applicant.clone(), born: None };
        let Ok(Outcome::Described(it)) = self.call(gateway, of, issue.into()) else {
            panic!("no grant")
        };
        let grant = GrantId { era: it.era, number: it.now };
        let token = applicant.token(grant, it.now, it.stamp);
        let newcomer =
            Newcomer { seat: Some(seat.into()), first_use: it.now, ..Default::default() };
        let request = SeatRequest {
            newcomer: Some(newcomer),
            was_quiet: true,
            waited_since: None,
            reach: None,
        };
        let taken = self.call(gateway, of, FenceChange::Occupy { token, request }.into());
        assert!(matches!(taken, Ok(_) | Err(Failure::Shared)), "{taken:?}");
        token
    }
}

/// The thief has a pass for its own volume, and the honest gateway for all three.
fn cluster() -> Cluster {
    let mut cluster = Cluster::serving(vec![placement(0, 0), placement(0, 3)]);
    cluster.tell_nodes(|| NodeInput::InForce(Version::NEWEST));
    cluster.change_layout(OWN.group, |it| {
        it.volumes.push(VolumeSpec { id: NEIGHBOUR.volume, shard: OWN.shard, size: VOLUME_SIZE });
    });
    // No scrub moves the logs on.
    for group in [OWN.group, OTHER.group] {
        cluster.change_layout(group, |it| it.scrub_period *= 1_000_000);
    }
    cluster.set_scope_of_thief(Scope::OWN.clone());
    let all = [OWN, NEIGHBOUR, OTHER].map(|it| (it.group, pass(1, it, "own")));
    cluster.tell_gateway(HONEST, RouterInput::Passes(all.into()));
    cluster.give_to_thief(OWN, "own");
    cluster.run_for(3000);
    cluster.seat(HONEST, OTHER, "member");
    cluster
}

/// One of each kind that concerns a volume.
fn requests(volume: VolumeId) -> Vec<Request> {
    let (token, incarnation, fingerprint, setbacks) = Default::default();
    let (id, expires, mark) = (RequestId(1 << 40), Instant(1 << 55), Instant(1 << 55));
    let origin = Origin { gateway: GatewayId(0), incarnation, id, low_water: id, fingerprint };
    let piece = Piece { offset: 0, content: Content::Zero(BLOCK) }.into();
    let write = Write { origin, volume, token, piece, first: true, place: None }.into();
    let change = FenceChange::Issue { applicant: Default::default(), born: None };
    let all = vec![
        Request::Read(volume, FIRST_BLOCK, token),
        Request::LocalRead(volume, FIRST_BLOCK, token, Instant(0)),
        Request::DatedRead(volume, FIRST_BLOCK, token, Instant(0)),
        Request::Map(volume, FIRST_BLOCK, token),
        Request::MapWritten(
            volume,
            FIRST_BLOCK,
            token,
            Bitmaps { since: Vec::new(), has_all_holes: true }.into(),
        ),
        Request::Describe(volume),
        Request::Date(volume),
        Request::Flush(volume, token),
        Request::Reservations(volume, token),
        Request::Write { write, expires, mark, setbacks },
        Request::Change { update: FenceUpdate { origin, volume, change }.into(), expires },
    ];
    // A new kind must be added above.
    all.iter().for_each(|it| match it {
        Request::Read(..)
        | Request::LocalRead(..)
        | Request::DatedRead(..)
        | Request::Map(..)
        | Request::MapWritten(..)
        | Request::Describe(_)
        | Request::Date(_)
        | Request::Flush(..)
        | Request::Reservations(..)
        | Request::Write { .. }
        | Request::Change { .. } => {}
    });
    all
}

/// Sends the message to the volume's copies, after every false pass that the thief can make. Returns whether
/// it has got an answer other than a refusal, has added to the log, or has stopped the volume.
fn has_effect(cluster: &mut Cluster, of: VolumeAddress, message: GroupMessage) -> bool {
    let before = cluster.last_entry(of).expect("it serves");
    let mut changed = pass(0, OWN, "own");
    changed.volume = of.volume;
    let passes = [
        changed,
        pass(1, of, "own"),
        sealed(GroupKey([1; 16]), 0, of, "own"),
        pass(0, of, "unserved"),
    ];
    let passes = passes.map(|it| GroupMessage::Pass(it.into()));
    let watch = GroupMessage::Watch { site: Site::A, cut_off_in: None };
    for node in if of.group == OWN.group { [NODES[0], NODES[3]] } else { [NODES[1], NODES[2]] } {
        // The last is genuine, and is for a host that the thief may not serve any more.
        let passes = &passes
            [..3 + usize::from(!matches!(message, GroupMessage::Request(_, Request::Describe(_))))];
        for message in passes.iter().chain([&watch, &message]) {
            cluster.forge((THIEF, node), of.group, message.clone());
        }
    }
    let mut is_answered = false;
    for _ in 0..40 {
        cluster.step();
        let to_thief = cluster.in_flight.iter().filter(|it| it.0.1 == THIEF).flat_map(|it| it.1);
        is_answered |= to_thief.into_iter().any(|it| {
            matches!(
                it,
                Message::Group(_, GroupMessage::Reply(_, Reply::Done(_) | Reply::Committed(_), _))
            )
        });
    }
    is_answered || cluster.last_entry(of) != Some(before)
}

/// Every message that [`GroupMessage::validate_from`] takes from a gateway is here, but for a pass, which each
/// attempt has, and an answer, which names a write of the sender's own.
#[test]
fn no_message_reaches_a_volume_or_a_group_that_is_not_attached() {
    let request = |it| GroupMessage::Request(RequestId(1 << 40), it);
    let mut attempts = Vec::new();
    for of in [NEIGHBOUR, OTHER] {
        attempts.extend(requests(of.volume).into_iter().map(|it| (of, request(it))));
    }
    let mut promoted = LogPoint::default();
    promoted.timeline.promotions = 9;
    attempts.extend([
        (
            OTHER,
            GroupMessage::Watch { site: Site::B, cut_off_in: Some(CutOffIn::Absence(Absence(0))) },
        ),
        (
            OTHER,
            GroupMessage::Acknowledged(
                OTHER.shard,
                LogPoint { index: Index(1 << 40), ..Default::default() },
            ),
        ),
        (OTHER, GroupMessage::Acknowledged(OTHER.shard, promoted)),
    ]);
    for (of, message) in attempts {
        let mut cluster = cluster();
        assert!(!has_effect(&mut cluster, of, message.clone()), "{message:?} has had an effect");
        cluster.set_scope_of_thief(Scope::Everything);
        assert!(has_effect(&mut cluster, of, message.clone()), "{message:?} does nothing anyway");
    }
}

#[test]
fn a_pass_ends_with_its_attachment_and_then_only_lets_the_gateways_own_clients_leave() {
    let mut cluster = cluster();
    let (own, theirs) = (cluster.seat(THIEF, OWN, "one"), cluster.seat(HONEST, OWN, "two"));
    cluster.read(THIEF, OWN, FIRST_BLOCK);
    let mut policy = FencePolicy::default();
    policy.revoked.merge(&Revocations::of_detachment(NameHash::of("thief"), Detachment(5)));
    let warrant = Warrant {
        name: "thief".into(),
        is_own: true,
        epoch: AttachmentEpoch(1),
        follows: Detachment(0),
    };
    let issue = |warrant| {
        Pass::new(GroupKey::default(), GatewayId(0), (OWN.shard, OWN.volume), vec![warrant])
    };
    cluster.tell_gateway(THIEF, RouterInput::Passes(vec![(OWN.group, issue(warrant.clone()))]));
    cluster.read(THIEF, OWN, FIRST_BLOCK);
    cluster.change_layout(OWN.group, |it| it.fences.push((OWN.volume, policy)));
    cluster.run_for(500);

    let mut verdict = |command: Command| cluster.call(THIEF, OWN, command).map(drop);
    let leave = |token| FenceChange::Leave { token, was_answered: false, oldest: Index(0) }.into();
    let detached = Err(Fenced::Detached.into());
    assert_eq!(verdict(Command::Read(FIRST_BLOCK, Default::default())), detached);
    assert_eq!([verdict(write(0, 512, 1)), verdict(leave(theirs))], [detached; 2]);
    assert_eq!([verdict(Command::Describe), verdict(leave(own))], [Ok(()); 2]);
    let point = LogPoint { index: Index(1 << 40), ..Default::default() };
    for node in [NODES[0], NODES[3]] {
        cluster.forge((THIEF, node), OWN.group, GroupMessage::Acknowledged(OWN.shard, point));
    }
    cluster.run_for(500);
    cluster.read(HONEST, OWN, FIRST_BLOCK);

    let again = issue(Warrant { follows: Detachment(5), ..warrant });
    cluster.tell_gateway(THIEF, RouterInput::Passes(vec![(OWN.group, again)]));
    cluster.read(THIEF, OWN, FIRST_BLOCK);
}

#[test]
fn a_pass_for_a_host_holds_only_while_the_gateway_may_serve_that() {
    let mut cluster = cluster();
    cluster.give_to_thief(OTHER, "db-1");
    for (pattern, expected) in
        [("db-*", Ok(())), ("db", Err(Failure::OutOfScope)), ("db-1", Ok(()))]
    {
        cluster.set_scope_of_thief(Scope::Hosts([pattern.to_owned()].into()));
        assert_eq!(cluster.call(THIEF, OTHER, write(0, 512, 1)).map(drop), expected, "{pattern}");
    }
}

#[test]
fn a_copy_that_is_made_after_a_pass_was_shown_asks_for_that_again() {
    let mut cluster = cluster();
    cluster.call(THIEF, OWN, write(0, BLOCK as usize, 7)).unwrap();
    cluster.tell_gateway(THIEF, RouterInput::Placements(OWN.group, vec![placement(0, 1)]));
    cluster.run_for(500);
    cluster.change_layout(OWN.group, |it| it.placements.push(placement(0, 1)));
    cluster.tell_gateway(THIEF, RouterInput::Placements(OWN.group, vec![placement(0, 1)]));
    cluster.run_for(5000);
    assert_eq!(cluster.read(THIEF, OWN, FIRST_BLOCK), [7; BLOCK as usize]);
}
