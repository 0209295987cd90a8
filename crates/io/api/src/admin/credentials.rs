//! The credentials of people and of their tools.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// How long before a certificate ends `status` and `doctor` warn of it.
pub const RENEW_SOON: Duration = Duration::from_secs(60 * 24 * 3600);

/// What a credential may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CredentialRole {
    Admin,
    /// May manage groups, volumes and snapshots, but not purge, promote, export or issue credentials.
    Operator,
    /// May only look.
    Viewer,
}

/// A request to certify a key that stays with the caller.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct IssueCredential {
    pub name: Name,
    pub role: CredentialRole,
    /// Limits an operator or a viewer to the groups that match one of these patterns, which commas part.
    #[serde(default)]
    pub groups: Option<String>,
    /// In PEM.
    pub public_key: String,
    pub valid_for_seconds: u32,
}

/// A new certificate.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct IssuedCredential {
    /// In PEM, followed by the authorities. The credential's file has the private key, and then this.
    pub certificates: String,
    pub expires: String,
}

/// One name that certificates have been issued to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CredentialView {
    pub name: String,
    /// The role, and any limit, such as `gateway/a/3` or `operator/db-*`. Null if only the name is known.
    pub rights: Option<String>,
    pub expires: Option<String>,
    pub revoked: bool,
    /// For a gateway that has been heard, which volumes it may reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reaches: Option<String>,
}

/// What a gateway is to reach beside the volumes that are attached to it. It replaces what was allowed before.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct AllowGateway {
    /// Every volume, attached or not.
    #[serde(default)]
    pub all_volumes: bool,
    /// The volumes of the hosts with these names. A name that ends in `*` stands for all that begin so.
    #[serde(default)]
    pub hosts: std::collections::BTreeSet<String>,
}

/// How far a change of what a gateway reaches has got.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GatewayScope {
    pub reaches: String,
    /// Whether every process that reports has saved it.
    pub is_enforced: bool,
    /// The nodes that do not report. They go by what was allowed before, until they reach a manager.
    pub unheard: Vec<String>,
}

/// The query string of a revocation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct RevokeCredential {
    /// Accept a name that the manager does not list.
    #[serde(default)]
    pub unlisted: bool,
}

/// How far a revocation has got.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Revocation {
    /// Whether every process that reports has saved it.
    pub is_enforced: bool,
    /// The processes that do not report. They accept the certificate until they reach a manager.
    pub unheard: Vec<String>,
}
