//! Seals and opens the records of TLS 1.3 (RFC 8446, section 5), with keys that rustls derives.

use ring::aead::{self, Aad, LessSafeKey, UnboundKey};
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
    /// Whether the peer has sent a record of nothing but [padding](Keys::pad).
    pub(super) peer_pads: bool,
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
        Ok(Keys {
            schedule,
            sealing,
            opening,
            owes_update: false,
            empty_records: 0,
            peer_pads: false,
        })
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

    /// Appends a record of at least `len` bytes that carries nothing. It must follow one that does.
    pub(super) fn pad(&mut self, len: usize, sealed: &mut Vec<u8>) -> Result<(), Error> {
        // An empty content is followed by its kind, and then by zeros.
        let mut padding = vec![0; len.saturating_sub(HEADER_LEN + 1 + TAG_LEN).max(1)];
        padding[0] = DATA;
        self.sealing.seal(0, &padding, sealed)
    }

    /// Opens the record that is all of `bytes` from `at` on. Its data goes to the start of `bytes`,
    /// and the data's length is returned.
    pub(super) fn open(&mut self, bytes: &mut [u8], at: usize) -> Result<usize, Error> {
        let len = self.open_any(bytes, at)?;
        self.empty_records = if len == 0 { self.empty_records + 1 } else { 0 };
        if self.empty_records > EMPTY_RECORDS_MAX {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        Ok(len)
    }

    fn open_any(&mut self, bytes: &mut [u8], at: usize) -> Result<usize, Error> {
        let header: [u8; HEADER_LEN] = *bytes[at..].first_chunk().expect("it is a whole record");
        let nonce = self.opening.next_nonce();
        let opened =
            self.opening.key.open_within(nonce, Aad::from(header), bytes, at + HEADER_LEN..);
        let padded = &*opened.map_err(|_| Error::DecryptError)?;
        // The content is followed by its kind, and then by any number of zeros.
        let len = padded.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        match (padded.get(len).filter(|_| header[0] == DATA), &padded[..len]) {
            _ if padded.len() > CONTENT_MAX + 1 => Err(Error::PeerSentOversizedRecord),
            (Some(&DATA), _) => {
                self.peer_pads |= len == 0;
                Ok(len)
            }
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
        let (header, start) = ([DATA, 3, 3, high, low], sealed.len());
        [&header[..], content, &[kind]].into_iter().for_each(|it| sealed.extend_from_slice(it));
        let (nonce, body) = (self.next_nonce(), &mut sealed[start + HEADER_LEN..]);
        match self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body) {
            Ok(tag) => sealed.extend_from_slice(tag.as_ref()),
            Err(_) => {
                sealed.truncate(start);
                return Err(Error::EncryptError);
            }
        }
        Ok(())
    }
}
