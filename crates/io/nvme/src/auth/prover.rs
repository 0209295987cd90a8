//! The host's side of an exchange. Its methods are called in their order here.

use super::*;

const TRANSACTION: U16 = U16::new(1);

pub(crate) struct Prover {
    parties: Parties,
    /// What the controller has been asked to prove.
    expected: Option<Proof>,
}

/// Returns the body of a message of that kind.
fn open(mut message: &[u8], expected: Kind) -> Result<&[u8], Failure> {
    match take(&mut message)? {
        Header { kind: CONTROLLER_FAILURE, .. } => {
            Err(Failure::from_number(take::<[u8; 2]>(&mut message)?[1]))
        }
        Header { kind, transaction, .. } if kind == expected && transaction == TRANSACTION => {
            Ok(message)
        }
        _ => Err(Failure::Sequence),
    }
}

impl Prover {
    pub(crate) fn new(parties: Parties) -> Prover {
        Prover { parties, expected: None }
    }

    pub(crate) fn negotiate(&self) -> Vec<u8> {
        let hash_count = HASHES.len() as u8;
        let mut offer = Offer { protocol: CHAP, hash_count, group_count: 1, ..Default::default() };
        offer.hashes[..HASHES.len()].copy_from_slice(&HASHES);
        offer.groups[0] = NO_GROUP;
        let header = Negotiate { channel: 0, offers: 1 };
        message(NEGOTIATE, TRANSACTION, &[header.as_bytes(), offer.as_bytes()])
    }

    pub(crate) fn reply(&mut self, challenge: &[u8], seed: &[u8]) -> Result<Vec<u8>, Failure> {
        let mut body = open(challenge, CHALLENGE)?;
        let ChallengeHeader { hash_len, hash, group, sequence, .. } = take(&mut body)?;
        let algorithm = algorithm(hash).ok_or(Failure::Hash)?;
        if group != NO_GROUP {
            return Err(Failure::Group);
        }
        let value = take_bytes(&mut body, hash_len.into())?.to_vec();
        let theirs = Challenge { algorithm, value, sequence, transaction: TRANSACTION };
        let ours = Challenge::new(algorithm, &[seed, &theirs.value].concat(), TRANSACTION);
        if ours.value.len() != theirs.value.len() {
            return Err(Failure::Hash);
        }
        self.expected = ours.for_controller(&self.parties);
        let (has_challenge, sequence, value) = match self.expected {
            Some(_) => (1, ours.sequence, ours.value),
            None => (0, 0.into(), vec![0; hash_len.into()]),
        };
        let header = Reply { hash_len, has_challenge, sequence, ..Default::default() };
        let proof = theirs.for_host(&self.parties).give();
        Ok(message(REPLY, TRANSACTION, &[header.as_bytes(), proof.as_ref(), &value]))
    }

    /// Returns a last message if the controller had something to prove.
    pub(crate) fn finish(self, verdict: &[u8]) -> Result<Option<Vec<u8>>, Failure> {
        let mut body = open(verdict, CONTROLLER_SUCCESS)?;
        let Success { hash_len, .. } = take(&mut body)?;
        let Some(expected) = self.expected else { return Ok(None) };
        expected.check(take_bytes(&mut body, hash_len.into())?)?;
        Ok(Some(message(HOST_SUCCESS, TRANSACTION, &[&[0; 10]])))
    }
}
