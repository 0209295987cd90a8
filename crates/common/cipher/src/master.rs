//! Master keys, and the envelopes that are sealed under them.

use std::collections::BTreeSet;
use std::str::FromStr;

use crate::{Entropy, Key, KeyId, OneTimeKey, TAG_LEN};

/// The keys that an operator gives. Their text has a line of 64 hexadecimal digits for each, and a line
/// `retired ID` for each that has been destroyed.
#[derive(Clone, Debug)]
pub struct MasterKeys {
    /// The first seals. The others only open what was sealed before a rotation.
    keys: Vec<Key>,
    retired: BTreeSet<KeyId>,
}

/// The id of a master key, a random salt, and a message sealed under a key that is derived from both.
pub struct Envelope<'a> {
    pub master: KeyId,
    salt: &'a [u8; 32],
    message: &'a [u8],
}

/// Why something stored cannot be used with the keys that have been given. None of these is damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Locked {
    #[error("it is encrypted under the key {0}, and no key has been given")]
    NoKey(KeyId),
    #[error("it is encrypted under the key {0}, which is not among those given")]
    WrongKey(KeyId),
    #[error("it is encrypted under the key {0}, which has been retired")]
    Retired(KeyId),
    #[error("a key has been given, but it is not encrypted")]
    Plain,
}

/// It never quotes the text, which may be most of a key.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKeyText {
    #[error("line {0} is neither a key of 64 hexadecimal digits nor `retired` and a key's id")]
    Line(usize),
    #[error("it has no key")]
    Empty,
}

impl MasterKeys {
    pub fn new(key: Key) -> MasterKeys {
        MasterKeys { keys: vec![key], retired: BTreeSet::new() }
    }

    pub fn current(&self) -> Key {
        self.keys[0]
    }

    pub fn is_rotating(&self) -> bool {
        self.keys.len() > 1
    }

    pub fn begin_rotation(&mut self, key: Key) {
        self.keys.insert(0, key);
    }

    /// Keeps only the ids of all keys but the current one.
    pub fn end_rotation(&mut self) {
        self.retired.extend(self.keys.drain(1..).map(|key| key.id()));
    }

    pub fn find(all: Option<&MasterKeys>, id: KeyId) -> Result<Key, Locked> {
        let MasterKeys { keys, retired } = all.ok_or(Locked::NoKey(id))?;
        let missing = if retired.contains(&id) { Locked::Retired } else { Locked::WrongKey };
        keys.iter().copied().find(|key| key.id() == id).ok_or(missing(id))
    }

    /// It is not `Display`, so that no log gets it by accident.
    pub fn secret_text(&self) -> String {
        let keys = self.keys.iter().map(|key| hex::encode(key.0) + "\n");
        keys.chain(self.retired.iter().map(|id| format!("retired {id}\n"))).collect()
    }
}

impl FromStr for MasterKeys {
    type Err = BadKeyText;

    fn from_str(text: &str) -> Result<MasterKeys, BadKeyText> {
        let mut all = MasterKeys { keys: Vec::new(), retired: BTreeSet::new() };
        for (line, number) in text.lines().map(str::trim).zip(1..) {
            let bad = |_| BadKeyText::Line(number);
            if let Some(id) = line.strip_prefix("retired ") {
                let id = hex::FromHex::from_hex(id).map_err(bad)?;
                all.retired.insert(KeyId(u64::from_be_bytes(id)));
            } else if !line.is_empty() && !line.starts_with('#') {
                all.keys.push(Key(hex::FromHex::from_hex(line).map_err(bad)?));
            }
        }
        if all.keys.is_empty() { Err(BadKeyText::Empty) } else { Ok(all) }
    }
}

impl<'a> Envelope<'a> {
    pub fn seal(master: &Key, entropy: &mut Entropy, contents: &[&[u8]]) -> Vec<u8> {
        let Key(salt) = entropy.draw();
        let mut bytes = [&master.id().0.to_be_bytes()[..], &salt].concat();
        let start = bytes.len();
        bytes.resize(start + TAG_LEN, 0);
        contents.iter().for_each(|part| bytes.extend_from_slice(part));
        OneTimeKey::new(master.derive("envelope", &salt)).seal(&mut bytes[start..]);
        bytes
    }

    pub fn parse(bytes: &'a [u8]) -> Option<Envelope<'a>> {
        let (id, rest) = bytes.split_first_chunk()?;
        let (salt, message) = rest.split_first_chunk()?;
        Some(Envelope { master: KeyId(u64::from_be_bytes(*id)), salt, message })
    }

    /// The contents, or `None` if the envelope has been altered.
    pub fn open(&self, masters: Option<&MasterKeys>) -> Result<Option<Vec<u8>>, Locked> {
        let key = MasterKeys::find(masters, self.master)?.derive("envelope", self.salt);
        let mut message = self.message.to_vec();
        let is_intact = OneTimeKey::new(key).open(&mut message).is_some();
        Ok(is_intact.then(|| {
            message.drain(..TAG_LEN);
            message
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_opens_until_its_key_is_retired() {
        let (old, new) = (Key::from_seed(1), Key::from_seed(2));
        let bytes = Envelope::seal(&old, &mut Entropy::new(Key::from_seed(3)), &[b"a", b"b"]);
        let open = |keys: &MasterKeys| {
            Envelope::parse(&bytes).unwrap().open(Some(&keys.secret_text().parse().unwrap()))
        };
        assert_eq!(open(&MasterKeys::new(new)), Err(Locked::WrongKey(old.id())));
        let mut keys = MasterKeys::new(old);
        keys.begin_rotation(new);
        assert_eq!((keys.current().id(), open(&keys)), (new.id(), Ok(Some(b"ab".into()))));
        keys.end_rotation();
        assert_eq!(open(&keys), Err(Locked::Retired(old.id())));
    }

    /// The envelope was made by another implementation, from the description above.
    #[test]
    fn the_format_never_changes() {
        let keys: MasterKeys =
            "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f".parse().unwrap();
        let bytes = hex::decode(concat!(
            "a9e884475d21d4e607070707070707070707070707070707070707070707",
            "07070707070707070707484a3973b575e40a9a077d5ce963c3c6219b3bb5"
        ))
        .unwrap();
        assert_eq!(Envelope::parse(&bytes).unwrap().open(Some(&keys)), Ok(Some(b"fare".into())));
        let mut unit = [0; 16];
        crate::BlockKey::derive(&keys.current(), b"x").encryptor().apply(7, 16, &mut unit);
        assert_eq!(hex::encode(unit), "595bdcc100463acdb55363d36d7274f7");
        let (mut chain, mut message) = (keys.current(), [0; TAG_LEN]);
        chain.advance();
        chain.advance().seal(&mut message);
        assert_eq!(hex::encode(message), "dc5b52ee7a2f8597352f066c891381f1");
    }

    #[test]
    fn text_that_is_no_key_is_refused() {
        let key = "ab".repeat(32);
        let parse = |text: String| text.parse::<MasterKeys>().map(drop);
        assert_eq!(parse(format!("# a note\r\n\r\n {key} \r\n")), Ok(()));
        assert_eq!(parse("retired 0123456789abcdef".into()), Err(BadKeyText::Empty));
        for bad in [&key[1..], &format!("{key}ab"), "retired 12", "password"] {
            assert_eq!(parse(format!("{key}\n{bad}")), Err(BadKeyText::Line(2)));
        }
    }
}
