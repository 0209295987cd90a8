//! DH-HMAC-CHAP, by which a host proves that it knows a secret, and may ask a controller to do likewise.
//!
//! No Diffie-Hellman group is offered. So whoever records an exchange can test guesses of the secret,
//! which must therefore be random. Nothing after the exchange is encrypted or authenticated.

mod prover;
mod secret;
mod verifier;

use bytes::Buf;
use ring::hmac;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, IntoBytes};

pub(crate) use self::prover::Prover;
pub use self::secret::{BadSecret, Secret};
pub(crate) use self::verifier::{Progress, Verifier};
use crate::{Nqn, layouts};

#[derive(Clone, Debug)]
pub struct Secrets {
    pub host: Secret,
    /// A host that has this asks the controller for a proof.
    pub controller: Option<Secret>,
}

/// Each has the number by which the other side is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the secrets differ")]
    Secret = 1,
    #[error("DH-HMAC-CHAP is not offered")]
    Protocol = 2,
    #[error("TLS is asked for")]
    Channel = 3,
    #[error("no known hash is offered")]
    Hash = 4,
    #[error("a Diffie-Hellman group is demanded")]
    Group = 5,
    #[error("a message is malformed")]
    Payload = 6,
    #[error("a message is out of turn")]
    Sequence = 7,
}

impl Failure {
    fn from_number(number: u8) -> Failure {
        use Failure::*;
        let mut all = [Protocol, Channel, Hash, Group, Payload, Sequence].into_iter();
        all.find(|it| *it as u8 == number).unwrap_or(Secret)
    }

    fn message(self, kind: Kind, transaction: U16) -> Vec<u8> {
        message(kind, transaction, &[&[1, self as u8]])
    }
}

/// The first two bytes of a message.
type Kind = [u8; 2];
const NEGOTIATE: Kind = [0, 0];
const CHALLENGE: Kind = [1, 1];
const REPLY: Kind = [1, 2];
const CONTROLLER_SUCCESS: Kind = [1, 3];
const HOST_SUCCESS: Kind = [1, 4];
const HOST_FAILURE: Kind = [0, 0xf0];
const CONTROLLER_FAILURE: Kind = [0, 0xf1];

const CHAP: u8 = 1;
const NO_GROUP: u8 = 0;
const HASHES: [u8; 3] = [1, 2, 3];

fn algorithm(hash: u8) -> Option<hmac::Algorithm> {
    let all = [hmac::HMAC_SHA256, hmac::HMAC_SHA384, hmac::HMAC_SHA512];
    HASHES.iter().position(|it| *it == hash).map(|at| all[at])
}

layouts! {
    struct Header: 6 {
        kind: Kind,
        _2: [u8; 2],
        transaction: U16,
    }

    /// The offers follow.
    struct Negotiate: 2 {
        channel: u8,
        offers: u8,
    }

    struct Offer: 64 {
        protocol: u8,
        _1: u8,
        hash_count: u8,
        group_count: u8,
        hashes: [u8; 30],
        groups: [u8; 30],
    }

    /// The challenge follows.
    struct ChallengeHeader: 10 {
        hash_len: u8,
        _1: u8,
        hash: u8,
        group: u8,
        group_value_len: U16,
        sequence: U32,
    }

    /// The host's proof follows, and then its own challenge.
    struct Reply: 10 {
        hash_len: u8,
        _1: u8,
        has_challenge: u8,
        _3: u8,
        group_value_len: U16,
        sequence: U32,
    }

    /// The controller's proof follows.
    struct Success: 10 {
        hash_len: u8,
        _1: u8,
        has_proof: u8,
        _3: [u8; 7],
    }
}

fn message(kind: Kind, transaction: U16, parts: &[&[u8]]) -> Vec<u8> {
    [Header { kind, _2: [0; 2], transaction }.as_bytes(), &parts.concat()].concat()
}

fn take<T: FromBytes>(bytes: &mut &[u8]) -> Result<T, Failure> {
    let (value, rest) = T::read_from_prefix(bytes).map_err(|_| Failure::Payload)?;
    *bytes = rest;
    Ok(value)
}

fn take_bytes<'a>(bytes: &mut &'a [u8], len: usize) -> Result<&'a [u8], Failure> {
    bytes.split_off(..len).ok_or(Failure::Payload)
}

/// The two ends of an exchange.
#[derive(Clone)]
pub(crate) struct Parties {
    pub(crate) host: Nqn,
    pub(crate) subsystem: Nqn,
    pub(crate) secrets: Secrets,
}

#[derive(Clone)]
struct Challenge {
    algorithm: hmac::Algorithm,
    value: Vec<u8>,
    sequence: U32,
    transaction: U16,
}

/// A key, and the text whose HMAC proves that it is known.
struct Proof(hmac::Key, Vec<u8>);

impl Challenge {
    /// A `seed` must be secret and random, and is used for one challenge.
    fn new(algorithm: hmac::Algorithm, seed: &[u8], transaction: U16) -> Challenge {
        let key = hmac::Key::new(algorithm, seed);
        let number = hmac::sign(&key, b"sequence").as_ref().get_u32_le();
        let value = hmac::sign(&key, b"challenge").as_ref().to_vec();
        Challenge { algorithm, value, sequence: number.max(1).into(), transaction }
    }

    fn proof(&self, secret: &Secret, role: &str, prover: &Nqn, other: &Nqn) -> Proof {
        let text: [&[u8]; _] = [
            &self.value,
            self.sequence.as_bytes(),
            self.transaction.as_bytes(),
            &[0],
            role.as_bytes(),
            prover.as_str().as_bytes(),
            &[0],
            other.as_str().as_bytes(),
        ];
        Proof(secret.key(self.algorithm, prover), text.concat())
    }

    fn for_host(&self, Parties { host, subsystem, secrets }: &Parties) -> Proof {
        self.proof(&secrets.host, "HostHost", host, subsystem)
    }

    fn for_controller(&self, Parties { host, subsystem, secrets }: &Parties) -> Option<Proof> {
        Some(self.proof(secrets.controller.as_ref()?, "Controller", subsystem, host))
    }
}

impl Proof {
    fn give(&self) -> hmac::Tag {
        hmac::sign(&self.0, &self.1)
    }

    /// It takes as long wherever the difference lies.
    fn check(&self, given: &[u8]) -> Result<(), Failure> {
        hmac::verify(&self.0, &self.1, given).map_err(|_| Failure::Secret)
    }
}
