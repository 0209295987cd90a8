//! A group's id must prove its key to a process that has never heard of the group.

use twinsite_identity::group_id_of;
use twinsite_protocol::types::ids::GroupKey;

/// A search of a few minutes found these keys, whose hashes have the same first 64 bits.
#[test]
fn keys_that_were_searched_to_collide_belong_to_different_groups() {
    let keys = [0xc4a0_6c3d_265b_f338_u128, 0x9628_e61c_84a5_19ef];
    let [one, other] = keys.map(|key| group_id_of(GroupKey((key << 64).to_be_bytes())));
    assert_eq!(one.0 as u64, other.0 as u64);
    assert_ne!(one, other);
}
