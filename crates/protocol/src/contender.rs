//! Rival designs, for measurement only. Those for the far site's write have no recovery.

use std::sync::OnceLock;

pub static CHOSEN: OnceLock<String> = OnceLock::new();

pub fn is(name: &str) -> bool {
    CHOSEN.get().is_some_and(|chosen| chosen.split(',').any(|it| it == name))
}
