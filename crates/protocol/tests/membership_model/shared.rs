//! Millions of worlds are made of a few thousand nodes and cases. Each of those is stored once,
//! and each of its steps is worked out once.

use std::any::{Any, TypeId};
use std::cell::{Cell, RefCell};
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

use rustc_hash::FxHashMap;

thread_local! {
    /// One table for each call of [`memo`] in the source.
    static TABLES: RefCell<FxHashMap<TypeId, Box<dyn Any>>> = RefCell::default();
    static IS_INTERNING: Cell<bool> = const { Cell::new(true) };
}

/// A random walk seldom meets a value twice, so the tables would only grow. After this call, equal
/// values on this thread no longer compare as equal.
pub(crate) fn stop_interning() {
    IS_INTERNING.set(false);
}

/// Calls `compute` once for each key on this thread. It must depend on nothing else.
pub(crate) fn memo<K, V, F>(key: K, compute: F) -> V
where
    K: Eq + Hash + 'static,
    V: Clone + 'static,
    F: Fn(&K) -> V + 'static,
{
    const { assert!(size_of::<F>() == 0, "whatever it captures belongs in the key") };
    if !IS_INTERNING.get() {
        return compute(&key);
    }
    with_table::<K, V, F, _>(|table| table.get(&key).cloned()).unwrap_or_else(|| {
        let value = compute(&key);
        with_table::<K, V, F, _>(|table| table.insert(key, value.clone()));
        value
    })
}

fn with_table<K: 'static, V: 'static, F: 'static, T>(
    visit: impl FnOnce(&mut FxHashMap<K, V>) -> T,
) -> T {
    TABLES.with_borrow_mut(|tables| {
        let empty = || Box::new(FxHashMap::<K, V>::default()) as Box<dyn Any>;
        let table = tables.entry(TypeId::of::<F>()).or_insert_with(empty);
        visit(table.downcast_mut().expect("a function has one signature"))
    })
}

/// An interned value: equal values share an address, which stands in for them.
#[derive(Debug)]
pub(crate) struct Shared<T>(Rc<T>);

impl<T: Clone + Eq + Hash + 'static> Shared<T> {
    pub(crate) fn new(value: T) -> Shared<T> {
        memo(Rc::new(value), |value| Shared(value.clone()))
    }

    pub(crate) fn with(&self, change: impl FnOnce(&mut T)) -> Shared<T> {
        let mut value = T::clone(self);
        change(&mut value);
        if value == **self { self.clone() } else { Shared::new(value) }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Shared<T> {
        Shared(self.0.clone())
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Shared<T>) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

impl<T> Eq for Shared<T> {}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Rc::as_ptr(&self.0).hash(state);
    }
}
