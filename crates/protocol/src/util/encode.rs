//! Encodes a value as postcard does, for a buffer that is costly to extend by a few bytes at a time.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The longest encoding of an integer of 64 bits.
const SHORT: usize = 10;

/// Room for all the fields of a write but its data.
const GATHERED_MAX: usize = 192;

/// Passes the encoding of `value` to `sink`, in few parts.
pub(super) fn encode(value: &impl Serialize, sink: impl FnMut(&[u8])) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, &mut Gatherer { bytes: [0; _], len: 0, sink })
}

struct Gatherer<S> {
    bytes: [u8; GATHERED_MAX],
    len: usize,
    sink: S,
}

impl<S: FnMut(&[u8])> Gatherer<S> {
    /// Passes on what has been gathered, and then `more`.
    #[inline(never)]
    fn pass_on(&mut self, more: &[u8]) {
        (self.sink)(&self.bytes[..std::mem::take(&mut self.len)]);
        if !more.is_empty() {
            (self.sink)(more);
        }
    }
}

impl<S: FnMut(&[u8])> Flavor for &mut Gatherer<S> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match self.bytes.get_mut(self.len..).and_then(|it| it.first_chunk_mut::<SHORT>()) {
            Some(room) if bytes.len() <= SHORT => {
                // The compiler would make a call of a loop, and of a copy whose length it does not know.
                macro_rules! copy {
                    ($at:literal $($later:literal)*) => {
                        if let Some(byte) = bytes.get($at) {
                            room[$at] = *byte;
                            copy!($($later)*);
                        }
                    };
                    () => {};
                }
                copy!(0 1 2 3 4 5 6 7 8 9);
                self.len += bytes.len();
            }
            _ => self.pass_on(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        self.pass_on(&[]);
        Ok(())
    }
}

#[test]
fn it_agrees_with_postcard_wherever_a_part_ends() {
    for count in 0..300 {
        let numbers = Vec::from_iter((0..count).map(|it| u64::MAX >> (it * 5 % 64)));
        let value = (&numbers, bytes::Bytes::from(vec![7; count]), u128::MAX, Some(count));
        let mut encoded = Vec::new();
        encode(&value, |part| encoded.extend_from_slice(part)).unwrap();
        assert_eq!(encoded, postcard::to_stdvec(&value).unwrap());
    }
}
