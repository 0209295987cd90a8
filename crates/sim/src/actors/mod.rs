//! Those who use the deployment.

mod clients;
mod manager;

pub(crate) use self::clients::Clients;
pub(crate) use self::manager::Manager;
