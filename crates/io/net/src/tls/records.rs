//! Seals and opens the records of TLS 1.3 (RFC 8446, section 5), with keys that rustls derives.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage, PeerMisbehaved};

pub(super) const HEADER_LEN: usize = 5;
const TAG_LEN: usize = 16;
const CONTENT_MAX: usize = 1 << 14;
const BODY_MAX: usize = CONTENT_MAX + 256;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

/// The message that changes the sender's key, and the one that also asks the receiver to change its own.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_OF_BOTH: [u8; 5] = [24, 0, 0, 1, 1];

/// A key seals so many records. That is half of what AES-GCM allows.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 5 } else { 1 << 23 };

/// A peer may send so many records in a row that carry no data, changes of key included.
pub(super) const EMPTY_RECORDS_MAX: u32 = 32;

/// What is left of a connection of rustls after its handshake. It derives each next key.
pub(super) enum Schedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The keys of both directions. After an error they must not be used again.
pub(super) struct Keys {
    schedule: Schedule,
    sealing: Key,
    opening: Key,
    owes_update: bool,
    /// How many records have been opened since the last with data.
    empty_records: u32,
}

struct Key {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

/// The length of the record at the start of `bytes`, if all of it is there.
pub(super) fn first_record(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[kind, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let len = HEADER_LEN + usize::from(u16::from_be_bytes([high, low]));
    if !(CHANGE_CIPHER_SPEC..=DATA).contains(&kind) {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    if len > HEADER_LEN + BODY_MAX {
        return Err(Error::PeerSentOversizedRecord);
    }
    Ok((len <= bytes.len()).then_some(len))
}

impl Keys {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Result<Keys, Error> {
        let (sealing, opening) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
        Ok(Keys { schedule, sealing, opening, owes_update: false, empty_records: 0 })
    }

    /// Appends `plain` to `sealed`, in records of its own.
    pub(super) fn seal(&mut self, plain: &[u8], sealed: &mut Vec<u8>) -> Result<(), Error> {
        for content in plain.chunks(CONTENT_MAX) {
            if std::mem::take(&mut self.owes_update) || self.sealing.sequence >= RECORDS_PER_KEY {
                self.sealing.seal(HANDSHAKE, &KEY_UPDATE, sealed)?;
                self.sealing = Key::new(match &mut self.schedule {
                    Schedule::Client(client) => client.update_tx_secret()?,
                    Schedule::Server(server) => server.update_tx_secret()?,
                })?;
            }
            self.sealing.seal(DATA, content, sealed)?;
        }
        Ok(())
    }

    /// Opens a whole record into `room`, which must be as long, and returns the length of its data.
    pub(super) fn open(&mut self, record: &[u8], room: &mut [u8]) -> Result<usize, Error> {
        let len = self.open_any(record, room)?;
        self.empty_records = if len == 0 { self.empty_records + 1 } else { 0 };
        if self.empty_records > EMPTY_RECORDS_MAX {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        Ok(len)
    }

    fn open_any(&mut self, record: &[u8], room: &mut [u8]) -> Result<usize, Error> {
        let (header, body) = record.split_at(HEADER_LEN);
        let (sealed, tag) = body.split_last_chunk::<TAG_LEN>().ok_or(Error::DecryptError)?;
        let (nonce, padded) = (self.opening.next_nonce(), &mut room[..sealed.len()]);
        let opened =
            self.opening.key.open_separate_gather(nonce, Aad::from(header), sealed, tag, padded);
        opened.map_err(|_| Error::DecryptError)?;
        // The content is followed by its kind, and then by any number of zeros.
        let len = padded.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        match (padded.get(len).filter(|_| header[0] == DATA), &padded[..len]) {
            _ if padded.len() > CONTENT_MAX + 1 => Err(Error::PeerSentOversizedRecord),
            (Some(&DATA), _) => Ok(len),
            (Some(&HANDSHAKE), message)
                if message == KEY_UPDATE || message == KEY_UPDATE_OF_BOTH =>
            {
                self.owes_update |= message == KEY_UPDATE_OF_BOTH;
                self.opening = Key::new(match &mut self.schedule {
                    Schedule::Client(client) => client.update_rx_secret()?,
                    Schedule::Server(server) => server.update_rx_secret()?,
                })?;
                Ok(0)
            }
            (Some(&ALERT), &[_, description]) => Err(Error::AlertReceived(description.into())),
            // No server of a deployment sends tickets, so nothing else is ever sent.
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Key, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => unreachable!("no other cipher is offered"),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Key { key: LessSafeKey::new(key), iv, sequence })
    }

    fn next_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }

    fn seal(&mut self, kind: u8, content: &[u8], sealed: &mut Vec<u8>) -> Result<(), Error> {
        let [high, low] = ((content.len() + 1 + TAG_LEN) as u16).to_be_bytes();
        let (header, start, nonce) = ([DATA, 3, 3, high, low], sealed.len(), self.next_nonce());
        sealed.extend_from_slice(&header);
        let outcome =
            self.key.seal_out_of_place_append(nonce, Aad::from(header), content, &[kind], sealed);
        outcome.inspect_err(|_| sealed.truncate(start)).map_err(|_| Error::EncryptError)
    }
}
