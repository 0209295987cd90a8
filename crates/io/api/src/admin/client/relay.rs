//! Calls whose bodies the client passes on unread, for the console's relay and the support bundle.

use ureq::http::Method;

use super::{CHANGE_TIMEOUT, Client, Error, READ_TIMEOUT};
use crate::Name;

impl Client {
    /// The JSON at a path such as `/v1/status`.
    pub fn get_raw(&self, path: &str) -> Result<Vec<u8>, Error> {
        self.read(path, READ_TIMEOUT)
    }
}
