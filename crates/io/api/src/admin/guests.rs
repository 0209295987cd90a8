//! The guests that do not work.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{GuestTrouble, Name};

/// A guest of libvirt that is paused, fenced or yet to be started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GuestView {
    /// Its name in libvirt.
    pub name: String,
    /// The gateway of its hypervisor.
    pub gateway: String,
    pub trouble: GuestTrouble,
    /// One of the volumes that the trouble concerns.
    pub volume: Option<Name>,
}

impl GuestView {
    /// Its name, without what a terminal or the console would take for markup.
    pub fn printable_name(&self) -> String {
        self.name.replace(|it: char| it.is_control() || it == '`', "\u{fffd}")
    }
}
