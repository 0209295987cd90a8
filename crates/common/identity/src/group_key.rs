//! Checks a node's claim to have been given a placement in a group. See journal/group-keys.md.

use ring::digest::{SHA256, digest};
use twinsite_protocol::types::ids::{GroupId, GroupKey};

/// The id of the group that has this key: the first 16 bytes of the key's SHA-256.
pub fn group_id_of(key: GroupKey) -> GroupId {
    let hash = digest(&SHA256, &key.0);
    GroupId(u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Catalogs and nodes store both the key and the id, so the hash must never change.
    #[test]
    fn the_hash_is_pinned() {
        assert_eq!(
            group_id_of(GroupKey([0; 16])).0.to_le_bytes(),
            *b"\x37\x47\x08\xff\xf7\x71\x9d\xd5\x97\x9e\xc8\x75\xd5\x6c\xd2\x28"
        );
    }
}
