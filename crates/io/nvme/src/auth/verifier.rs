//! The controller's side of an exchange. A host may begin another once one has succeeded.

use super::*;

pub(crate) struct Verifier {
    parties: Parties,
    transaction: U16,
    stage: Stage,
}

enum Stage {
    Idle,
    /// The host has yet to fetch this message.
    Challenging(Vec<u8>, Challenge),
    Challenged(Challenge),
    Convinced {
        message: Vec<u8>,
        is_mutual: bool,
    },
    /// The host has yet to accept the controller's proof.
    Proving,
    Failing(Failure),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Going,
    Proven,
    /// The connection must end.
    Failed(Failure),
}

impl Verifier {
    pub(crate) fn new(parties: Parties) -> Verifier {
        Verifier { parties, transaction: 0.into(), stage: Stage::Idle }
    }

    /// Takes a message from the host. It hears of an error when it asks for the next.
    pub(crate) fn hear(&mut self, message: &[u8], seed: &[u8]) -> Progress {
        let stage = std::mem::replace(&mut self.stage, Stage::Idle);
        self.advance(stage, message, seed).unwrap_or_else(|failure| {
            self.stage = Stage::Failing(failure);
            Progress::Going
        })
    }

    fn advance(&mut self, stage: Stage, mut body: &[u8], seed: &[u8]) -> Result<Progress, Failure> {
        let Header { kind, transaction, .. } = take(&mut body)?;
        self.stage = match (stage, kind) {
            (Stage::Failing(failure), _) => return Ok(Progress::Failed(failure)),
            (Stage::Idle, NEGOTIATE) => {
                self.transaction = transaction;
                self.challenge(body, seed)?
            }
            (_, HOST_FAILURE) => {
                return Ok(Progress::Failed(Failure::from_number(take::<[u8; 2]>(&mut body)?[1])));
            }
            _ if transaction != self.transaction => return Err(Failure::Payload),
            (Stage::Challenged(challenge), REPLY) => self.judge(&challenge, body)?,
            (Stage::Proving, HOST_SUCCESS) => return Ok(Progress::Proven),
            _ => return Err(Failure::Sequence),
        };
        Ok(Progress::Going)
    }

    fn challenge(&self, mut body: &[u8], seed: &[u8]) -> Result<Stage, Failure> {
        let Negotiate { channel, offers } = take(&mut body)?;
        if channel != 0 {
            return Err(Failure::Channel);
        }
        let offers: Vec<Offer> = (0..offers).map(|_| take(&mut body)).collect::<Result<_, _>>()?;
        let offer = offers.iter().find(|it| it.protocol == CHAP).ok_or(Failure::Protocol)?;
        let hashes = offer.hashes.get(..offer.hash_count.into()).ok_or(Failure::Payload)?;
        let groups = offer.groups.get(..offer.group_count.into()).ok_or(Failure::Payload)?;
        let known = hashes.iter().find_map(|hash| Some((*hash, algorithm(*hash)?)));
        let (hash, algorithm) = known.ok_or(Failure::Hash)?;
        if !groups.contains(&NO_GROUP) {
            return Err(Failure::Group);
        }
        let challenge = Challenge::new(algorithm, seed, self.transaction);
        let (hash_len, sequence) = (challenge.value.len() as u8, challenge.sequence);
        let header = ChallengeHeader { hash_len, hash, sequence, ..Default::default() };
        let parts = [header.as_bytes(), &challenge.value];
        Ok(Stage::Challenging(message(CHALLENGE, self.transaction, &parts), challenge))
    }

    fn judge(&self, challenge: &Challenge, mut body: &[u8]) -> Result<Stage, Failure> {
        let Reply { hash_len, has_challenge, group_value_len, sequence, .. } = take(&mut body)?;
        if usize::from(hash_len) != challenge.value.len() || group_value_len != 0 {
            return Err(Failure::Payload);
        }
        challenge.for_host(&self.parties).check(take_bytes(&mut body, hash_len.into())?)?;
        let is_mutual = has_challenge & 1 == 1;
        let mut proof = vec![0; hash_len.into()];
        if is_mutual {
            let value = take_bytes(&mut body, hash_len.into())?.to_vec();
            if value == challenge.value {
                return Err(Failure::Payload);
            }
            let theirs = Challenge { value, sequence, ..challenge.clone() };
            let ours = theirs.for_controller(&self.parties).ok_or(Failure::Secret)?;
            proof.copy_from_slice(ours.give().as_ref());
        }
        let header = Success { hash_len, has_proof: is_mutual.into(), ..Default::default() };
        let message = message(CONTROLLER_SUCCESS, self.transaction, &[header.as_bytes(), &proof]);
        Ok(Stage::Convinced { message, is_mutual })
    }

    /// Returns the message that the host asks for.
    pub(crate) fn speak(&mut self) -> (Vec<u8>, Progress) {
        let failure = match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Challenging(message, challenge) => {
                self.stage = Stage::Challenged(challenge);
                return (message, Progress::Going);
            }
            Stage::Convinced { message, is_mutual: true } => {
                self.stage = Stage::Proving;
                return (message, Progress::Going);
            }
            Stage::Convinced { message, is_mutual: false } => return (message, Progress::Proven),
            Stage::Failing(failure) => failure,
            Stage::Idle | Stage::Challenged(_) | Stage::Proving => Failure::Sequence,
        };
        (failure.message(CONTROLLER_FAILURE, self.transaction), Progress::Failed(failure))
    }
}

/// The secrets are from `nvme gen-dhchap-key`, and the reply from Linux 6.12, which then accepted the proof.
#[test]
fn an_exchange_with_linux_comes_out_as_it_did() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let decode = |text| BASE64_STANDARD.decode(text).unwrap();
    let host = "DHHC-1:03:Tu0aIwD96Kp6yet/avZmBonN6QfS9rCJeXHvrN2Sjy3cWsA1yj/IDRtqWBYsOv/61Je1wRZO\
        2XH3hzXqrB/D+nyoZ1s=:";
    let ours =
        "DHHC-1:00:SBqSArmk1pjsw4dbNQvuCZSkasJ+0XrhyUFWklIoInUUyL4iT6t6/3cwDv8/AMYVZiZbAA==:";
    let mut verifier = Verifier::new(Parties {
        host: "nqn.2027-01.test:host".parse().unwrap(),
        subsystem: "nqn.2027-01.test:subsystem".parse().unwrap(),
        secrets: Secrets { host: host.parse().unwrap(), controller: Some(ours.parse().unwrap()) },
    });
    verifier.stage = Stage::Challenged(Challenge {
        algorithm: hmac::HMAC_SHA256,
        value: decode("Dzr7Y24F34nkMW4Hz5jtf7kCxsA4FYaG5uZgn98Uc70="),
        sequence: 3_506_643_818.into(),
        transaction: 0.into(),
    });
    let reply = decode(
        "AQIAAAAAIAABAAAAXmkJCWeh+LucQfBwlSs0ffo8mAbDnraedQdF0UcfuQrTMrXYByBrNMfJ\
        cFboF18BFZbMsFU73uo9gVG7e9CRadtn3ds=",
    );
    assert!(verifier.hear(&reply, &[]) == Progress::Going);
    assert!(verifier.speak().0.ends_with(&decode("bpp3uh+cFQxIcRw2eAxKW2jurcC3DKI2jSd6yjeGML4=")));
}
