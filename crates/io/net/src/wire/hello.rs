//! The first bytes that each end of a stream sends.
//!
//! They are the same in every version, so that any two builds can agree on one or say why not.
//! Whatever else a later version has to say follows the hellos, once they have agreed on that version.

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc32c;
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::version::{Disagreement, Version, Versions};
use twinsite_protocol::wire::message::Channel;

const MAGIC: [u8; 8] = *b"twinsite";

/// Drawn at random for each attempt to dial. It pairs the two channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub u64);

/// The message that identifies a channel and its two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The sender's.
    pub versions: Versions,
    pub from: Peer,
    pub to: Peer,
    pub channel: Channel,
    pub connection: ConnectionId,
    /// The dialler asks for data to be compressed, since the connection joins two sites.
    pub compress: bool,
}

/// Why a received hello is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HelloError {
    #[error("the peer does not speak twinsite's protocol")]
    Foreign,
    #[error(transparent)]
    Versions(#[from] Disagreement),
    #[error("the peer's hello is damaged")]
    Damaged,
}

impl Hello {
    pub const LEN: usize = 44;
    const CHECKED_LEN: usize = Hello::LEN - size_of::<u32>();

    pub fn encode(&self) -> [u8; Hello::LEN] {
        let mut bytes = [0; Hello::LEN];
        let mut fields = &mut bytes[..];
        fields.put_slice(&MAGIC);
        fields.put_u16_le(self.versions.newest.0);
        fields.put_u16_le(self.versions.oldest.0);
        put_peer(&mut fields, self.from);
        put_peer(&mut fields, self.to);
        fields.put_u8(u8::from(self.channel == Channel::Data));
        fields.put_u64_le(self.connection.0);
        fields.put_u8(self.compress.into());
        let (checked, mut checksum) = bytes.split_at_mut(Hello::CHECKED_LEN);
        checksum.put_u32_le(crc32c(checked));
        bytes
    }

    pub fn decode(bytes: &[u8; Hello::LEN]) -> Result<Hello, HelloError> {
        if !bytes.starts_with(&MAGIC) {
            return Err(HelloError::Foreign);
        }
        let (checked, mut checksum) = bytes.split_at(Hello::CHECKED_LEN);
        if checksum.get_u32_le() != crc32c(checked) {
            return Err(HelloError::Damaged);
        }
        let mut fields = &checked[MAGIC.len()..];
        let (newest, oldest) = (Version(fields.get_u16_le()), Version(fields.get_u16_le()));
        Ok(Hello {
            versions: Versions { oldest, newest },
            from: get_peer(&mut fields)?,
            to: get_peer(&mut fields)?,
            channel: if get_flag(&mut fields)? { Channel::Data } else { Channel::Heartbeat },
            connection: ConnectionId(fields.get_u64_le()),
            compress: get_flag(&mut fields)?,
        })
    }

    /// What a receiver with these versions says in reply.
    pub fn answer(&self, versions: Versions) -> Hello {
        Hello { versions, from: self.to, to: self.from, ..*self }
    }
}

fn put_peer(fields: &mut impl BufMut, peer: Peer) {
    let (role, id) = match peer {
        Peer::Node(NodeId(id)) => (b'n', id),
        Peer::Gateway(GatewayId(id)) => (b'g', id),
        Peer::Witness(WitnessId(id)) => (b'w', id.into()),
    };
    fields.put_u8(role);
    fields.put_u64_le(id);
}

fn get_peer(fields: &mut impl Buf) -> Result<Peer, HelloError> {
    match (fields.get_u8(), fields.get_u64_le()) {
        (b'n', id @ ..=0xff_ffff_ffff) => Ok(Peer::Node(NodeId(id))),
        (b'g', id @ ..=0xff_ffff_ffff) => Ok(Peer::Gateway(GatewayId(id))),
        (b'w', id @ ..=255) => Ok(Peer::Witness(WitnessId(id as u8))),
        _ => Err(HelloError::Damaged),
    }
}

fn get_flag(fields: &mut impl Buf) -> Result<bool, HelloError> {
    match fields.get_u8() {
        0 => Ok(false),
        1 => Ok(true),
        _ => Err(HelloError::Damaged),
    }
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_message::<twinsite_protocol::wire::message::Message>("wire");
}
