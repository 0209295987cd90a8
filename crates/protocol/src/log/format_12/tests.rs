//! What 0.3 had logged, followed by today's entries.

use super::types::SessionNumber;
use super::*;
use crate::log::fence::tests::{Shard, VOLUME, host, local};
use crate::types::fence::{Access, AccessEpoch, FenceChange, Fenced, NameHash, Taker};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;

const FENCED: GatewayId = GatewayId(1);
const WRITER: GatewayId = GatewayId(2);

fn lands(shard: &mut Shard, gateway: GatewayId, host: Option<&str>) -> bool {
    let ((attachment, stamp), connection) = (Default::default(), Connection::Session(1));
    let token = FencingToken { attachment, host: host.map(NameHash::of), connection, stamp };
    shard.gateway = gateway;
    let write = Entry::Write(shard.request(token.into(), 0, 1));
    matches!(shard.commit(write.into()), Ok(Some(Applied::Write(..))))
}

/// The client `name` of one gateway has been replaced by that of another.
fn after_a_takeover(name: Option<&str>) -> Shard {
    let mut shard = Shard::without_fences();
    let policy = FencePolicy { access: AccessEpoch(1), ..FencePolicy::default() }.into();
    shard.commit(Entry::Fence { volume: VOLUME, policy }.into()).unwrap();
    for gateway in [FENCED, WRITER] {
        shard.gateway = gateway;
        let change = SessionChange::Open { host: name.map(String::from), lost: Vec::new() };
        let (origin, number) = (shard.origin(), SessionNumber(1));
        let update = SessionUpdate { origin, volume: VOLUME, number, change };
        shard.commit(Entry::Session(update.into()).into()).unwrap();
        assert!(lands(&mut shard, gateway, name));
    }
    assert_eq!([WRITER, FENCED].map(|it| lands(&mut shard, it, name)), [true, false]);
    shard
}

fn inherited_process_takes(shard: &mut Shard, gateway: GatewayId) -> Result<(), Failure> {
    shard.gateway = gateway;
    let (token, first_use) = (shard.start(&local()).1, shard.now());
    let taker = Taker::Process {
        host: None,
        seat: None,
        first_use,
        has_waited: true,
        is_inherited: true,
        born: None,
    };
    shard.change(FenceChange::Take { token, taker }).map(drop)
}

#[test]
fn a_process_that_0_3_had_fenced_stays_fenced_and_its_successor_goes_on() {
    let mut shard = after_a_takeover(None);
    assert_eq!(inherited_process_takes(&mut shard, FENCED), Err(Fenced::Replaced.into()));
    assert_eq!(inherited_process_takes(&mut shard, WRITER), Ok(()));
}

#[test]
fn a_new_process_beside_a_fenced_one_takes_the_volume_from_every_inherited_one() {
    let mut shard = after_a_takeover(None);
    let token = shard.start(&local()).1;
    assert_eq!(shard.take(token), Ok(()));
    assert_eq!(inherited_process_takes(&mut shard, WRITER), Err(Fenced::Replaced.into()));
}

#[test]
fn an_anonymous_client_that_0_3_had_fenced_stays_so_under_auto_until_a_release() {
    for (name, returns_as) in [("one", "one"), ("10.0.0.1", "10.0.0.2")] {
        let mut shard = after_a_takeover(Some(name));
        let write = |shard: &mut Shard, name| shard.write(shard.anonymous(&host(name)), 0, 2);
        assert_eq!(write(&mut shard, returns_as), Err(Fenced::NeedsGrant.into()));
        shard.set_access(Access::Auto);
        assert_eq!(write(&mut shard, returns_as), Err(Fenced::Replaced.into()));
        assert_eq!(write(&mut shard, "other"), Ok(()));
        let (old, mut policy) = (shard.policy(), shard.policy());
        policy.add_release(Vec::new());
        [policy, old].into_iter().for_each(|it| shard.follow(it));
        assert_eq!(write(&mut shard, returns_as), Ok(()));
    }
}

/// Its gateway would have recalled its session under 0.3.
#[test]
fn an_inherited_process_that_the_log_never_heard_of_is_fenced_until_a_release() {
    let mut shard = after_a_takeover(None);
    assert_eq!(inherited_process_takes(&mut shard, GatewayId(3)), Err(Fenced::Replaced.into()));
    let mut policy = shard.policy();
    policy.add_release(Vec::new());
    shard.follow(policy);
    assert_eq!(inherited_process_takes(&mut shard, GatewayId(3)), Ok(()));
}

#[test]
#[should_panic = "it cannot write the volume"]
fn known_issue_an_inherited_process_cannot_be_given_a_volume_that_a_grant_has_held() {
    let mut shard = Shard::without_fences();
    shard.commit(crate::log::Entry::Version(crate::types::version::Version::NEWEST)).unwrap();
    shard.set_access(Access::Auto);
    assert_eq!(inherited_process_takes(&mut shard.clone(), WRITER), Ok(()));
    let (grant, token) = shard.start(&local());
    assert_eq!(shard.take(token), Ok(()));
    let mut policy = shard.policy();
    policy.add_release(vec![grant]);
    shard.follow(policy);
    assert_eq!(inherited_process_takes(&mut shard, WRITER), Ok(()), "it cannot write the volume");
}

#[test]
fn a_client_that_only_its_gateway_of_0_3_had_fenced_does_not_write_under_auto() {
    let mut shard = after_a_takeover(Some("successor"));
    let write = |shard: &mut Shard| shard.write(shard.anonymous(&host("unlogged")), 0, 2);
    assert_eq!(write(&mut shard), Err(Fenced::NeedsGrant.into()));
    shard.commit(log::Entry::Version(crate::types::version::Version::TAGGED)).unwrap();
    shard.set_access(Access::Auto);
    assert!(write(&mut shard).is_err(), "the replaced client has written");
}

/// As the source of a live migration does.
#[test]
fn a_fenced_client_that_had_left_in_good_order_is_not_barred_by_the_catalog() {
    let mut shard = after_a_takeover(None);
    let catalog = shard.log.fences[&VOLUME].format_12.as_ref().unwrap().policy.clone();
    let (number, change) = (SessionNumber(1), SessionChange::Close(sessions::Ending::ByClient));
    let update = SessionUpdate { origin: shard.origin(), volume: VOLUME, number, change };
    shard.commit(Entry::Session(update.into()).into()).unwrap();
    shard.follow(catalog.into());
    assert!(shard.policy().barred.is_empty());
}
