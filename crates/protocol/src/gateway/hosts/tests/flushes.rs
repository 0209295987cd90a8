//! The log decides a flush.

use super::grants::{DONE, NEW_PROCESS, refused, with_holder};
use super::*;
use crate::types::fence::Fenced;

impl Fixture {
    fn flush(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        self.request(id, HostRequest::Flush)
    }

    fn flush_after_a_restart(&mut self, id: ConnectionId) -> Option<Result<(), Failure>> {
        let identity = self.process_of(id);
        self.restart();
        let id = self.connect(identity);
        self.flush(id)
    }
}

#[test]
fn a_replaced_host_cannot_flush_although_no_write_has_told_it() {
    for identity in [NEW_PROCESS, Identity::Anonymous] {
        let mut fixture = Fixture::new(Access::Auto);
        let old = fixture.connect(identity.clone());
        assert_eq!((fixture.write(old), fixture.flush(old)), (DONE, DONE));
        fixture.claim();
        assert_eq!(fixture.flush(old), refused(Fenced::Replaced));
        if identity == NEW_PROCESS {
            assert_eq!(fixture.flush_after_a_restart(old), refused(Fenced::Replaced));
        }
    }
}

#[test]
fn a_reader_beside_the_holder_can_flush_until_it_is_refused_as_a_writer() {
    let (mut fixture, holder) = with_holder();
    let readers = [NEW_PROCESS, Identity::Anonymous].map(|it| fixture.connect(it));
    for reader in readers {
        assert_eq!((fixture.request(reader, read_of(1)), fixture.write(holder)), (DONE, DONE));
        assert_eq!(fixture.flush(reader), DONE);
    }
    assert_eq!(fixture.write(readers[1]), refused(Fenced::NeedsGrant));
    assert_eq!(fixture.flush(readers[0]), DONE);
    assert_eq!(fixture.write(readers[0]), refused(Fenced::Outrun));
    assert_eq!(fixture.flush_after_a_restart(readers[0]), refused(Fenced::Outrun));
    assert_eq!(fixture.flush_after_a_restart(holder), DONE);
}
