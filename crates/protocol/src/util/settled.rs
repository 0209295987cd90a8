//! A large value that seldom changes, and is stored often. It is encoded once after each change.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::codec::Codec;

/// The name under which serde meets such a value.
pub(super) const NAME: &str = "Settled";

/// It is encoded as its value is. Clones share the encoding, so one that a checkpoint makes serves the next.
#[derive(Clone, Debug)]
pub(crate) struct Settled<T> {
    value: T,
    tagged: Arc<OnceLock<Vec<u8>>>,
}

/// The address of a settled value, by which an encoder knows it, and its tagged encoding.
pub(crate) struct Encoded<'a>(pub(super) usize, pub(super) &'a [u8]);

impl<T: Serialize> Settled<T> {
    pub(crate) fn encoded(&self) -> Encoded<'_> {
        let tagged = self.tagged.get_or_init(|| Codec::Tagged.encode(&self.value));
        Encoded(address(&self.value), tagged)
    }
}

pub(super) fn address<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
}

impl<T> From<T> for Settled<T> {
    fn from(value: T) -> Settled<T> {
        Settled { value, tagged: Arc::default() }
    }
}

impl<T> Deref for Settled<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Settled<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.tagged = Arc::default();
        &mut self.value
    }
}

impl<T: Serialize> Serialize for Settled<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_newtype_struct(NAME, &self.value)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Settled<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Settled<T>, D::Error> {
        T::deserialize(from).map(Settled::from)
    }
}

#[test]
fn what_is_stored_follows_each_change_and_an_earlier_clone_keeps_its_own() {
    type Both = (u8, Settled<Vec<u64>>, Settled<String>);
    let stored = |it: &Both| {
        let bytes = super::codec::encode_to_store(it, [it.2.encoded(), it.1.encoded()]);
        let (_, list, text): (u8, Vec<u64>, String) = super::codec::from_bytes(&bytes).unwrap();
        assert!(bytes.len() < 1000, "the list is compressed");
        (list.len(), text)
    };
    let mut both: Both = (1, vec![u64::MAX; 1000].into(), String::from("one").into());
    let earlier = both.clone();
    assert_eq!(stored(&earlier), (1000, "one".into()));
    assert!(std::ptr::eq(both.1.encoded().1, earlier.1.encoded().1));
    both.1.push(0);
    assert_eq!([stored(&both).0, stored(&earlier).0], [1001, 1000]);
}
