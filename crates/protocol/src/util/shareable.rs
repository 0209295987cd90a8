//! A value that is copied on write, but only once it has been shared.
//!
//! `Arc::make_mut` takes a locked instruction at every call, which waits for all earlier stores to reach the cache.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It has exactly one of the two, and is encoded as its value is.
#[derive(Clone, Debug)]
pub(crate) struct Shareable<T> {
    own: Option<Box<T>>,
    shared: Option<Arc<T>>,
}

impl<T: Clone> Shareable<T> {
    pub(crate) fn new(value: T) -> Shareable<T> {
        Shareable { own: Some(value.into()), shared: None }
    }

    /// Makes clones cheap, until the value next changes.
    pub(crate) fn share(&mut self) {
        if let Some(own) = self.own.take() {
            self.shared = Some(own.into());
        }
    }

    #[inline]
    pub(crate) fn make_mut(&mut self) -> &mut T {
        #[cold]
        fn take_back<T: Clone>(shared: &mut Option<Arc<T>>) -> Box<T> {
            Arc::unwrap_or_clone(shared.take().expect("it has one of the two")).into()
        }
        self.own.get_or_insert_with(|| take_back(&mut self.shared))
    }
}

impl<T> Deref for Shareable<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.own.as_deref().or(self.shared.as_deref()).expect("it has one of the two")
    }
}

impl<T: Serialize> Serialize for Shareable<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, to)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for Shareable<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Shareable<T>, D::Error> {
        T::deserialize(from).map(Shareable::new)
    }
}

#[test]
fn a_clone_shares_the_value_and_sees_no_later_change() {
    let mut value = Shareable::new(vec![1]);
    value.share();
    let clone = value.clone();
    assert!(std::ptr::eq(&*value, &*clone));
    value.make_mut().push(2);
    assert_eq!((value.len(), clone.len()), (2, 1));
}
