//! Version 19 has no fields for these values, so they travel in others until it has been left behind.

use super::message::ViewMessage;
use crate::types::position::Index;
use crate::types::status::ReplicaStatus;
use crate::types::store::Digests;
use crate::types::version::Version;

/// No step of a verification has this index.
const LOST_FILE: Index = Index(0);

/// The messages that say `answer`. At version 19, empty digests for index 0 go before those of a member
/// that has lost a file.
pub(crate) fn digests(in_force: Version, answer: ViewMessage) -> Vec<ViewMessage> {
    match answer {
        ViewMessage::Digests(index, digests, true) if in_force < Version::TAGGED => {
            let parts = [(LOST_FILE, Digests { blocks: Vec::new(), next: 0 }), (index, digests)];
            parts.map(|(index, digests)| ViewMessage::Digests(index, digests, false)).into()
        }
        other => vec![other],
    }
}

/// Whether digests for this index say that their sender has lost a file.
pub(crate) fn tells_of_lost_file(index: Index) -> bool {
    index == LOST_FILE
}

/// At version 19, a copy's connected peers are listed among the absent copies that it reaches.
pub(crate) fn status(in_force: Version, mut status: ReplicaStatus) -> ReplicaStatus {
    if in_force < Version::TAGGED {
        status.within_reach.append(&mut status.connected_peers);
        status.resyncs.iter_mut().for_each(|it| (it.zero_bytes, it.fills_link) = (0, false));
    }
    status
}
