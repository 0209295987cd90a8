//! Why a folder cannot be opened.

use twinsite_cipher::Locked;
use twinsite_protocol::types::ids::Lsn;
use twinsite_protocol::types::validate::Invalid;

use crate::disk::{DiskError, FileId};
use crate::owner::Owner;

/// Why a folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using it")]
    InUse,
    #[error("it is not empty (it holds {name:?}) and twinsite did not format it")]
    Foreign { name: String },
    #[error("it has an unknown format ({found:?})")]
    UnknownFormat { found: String },
    #[error("it belongs to {found}, not to {expected}")]
    WrongOwner { found: String, expected: Owner },
    #[error(
        "it belongs to the deployment {found:?}, but the credential is for {expected:?}, and nothing has been changed; use the right credential or an empty folder, or delete the file {} in the folder if this deployment has lost its authority and got a new one",
        FileId::Deployment
    )]
    WrongDeployment { found: String, expected: String },
    #[error(transparent)]
    Locked(#[from] Locked),
    #[error("both copies of its checkpoint fail their checksums or belong to another node")]
    CorruptCheckpoints,
    #[error(
        "it has format 12 and cannot be upgraded, since {0}; if other nodes hold its groups, move the folder aside"
    )]
    NotUpgraded(Box<OpenError>),
    #[error(
        "its checkpoint cannot be read, and nothing has been changed; if the disk cannot be mended, empty the folder"
    )]
    UnreadableCheckpoint,
    #[error(
        "its journal cannot be read after record {}, and may hold writes that no other node has; start the node again once the disk has been mended, or create the file {} in the folder to give those writes up",
        after.0,
        FileId::GiveUpJournal
    )]
    UnreadableJournal { after: Lsn },
    #[error("its checkpoint passes its checksum but makes no sense")]
    NoCheckpoint,
    #[error("the checkpoint of record {} is intact, but this version cannot decode it: {reason}", lsn.0)]
    Undecodable { lsn: Lsn, reason: postcard::Error },
    #[error(
        "its journal makes no sense after record {} ({reason}), and may hold writes that no other node has; create the file {} in the folder to give those writes up",
        after.0,
        FileId::GiveUpJournal
    )]
    SenselessJournal { after: Lsn, reason: Senseless },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// What is wrong with a part of the journal that passes its checksum.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Senseless {
    #[error("a batch does not hold the records that come next")]
    Batch,
    #[error("a record cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
    #[error(transparent)]
    Record(#[from] Invalid),
}
