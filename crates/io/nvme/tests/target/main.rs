//! Tests the target, with data in memory, against the initiator and against bytes that no initiator sends.

mod admin;
mod authentication;
mod framing;
mod hostile;
mod limits;
mod memory;
mod pipe;
mod requests;

proptest::proptest! {
    #[test]
    fn nothing_that_a_caller_sends_harms_the_target_or_another_host(
        input in proptest::collection::vec(proptest::num::u8::ANY, 0..2000),
    ) {
        hostile::play(&input);
    }
}
