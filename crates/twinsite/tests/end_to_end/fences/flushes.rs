//! QEMU flushes before it migrates or saves a guest, so a fenced one's flushes must fail.

use super::*;
use crate::harness::nbd::FLUSH;

for_each_way! {
    a_replaced_host_cannot_flush: process grant anonymous;
}

fn flush(connection: &mut Connection) -> Result<(), Failure> {
    connection.call(FLUSH, 0, 0, &[])
}

fn a_replaced_host_cannot_flush(way: Way) {
    let lab = lab_with("auto");
    let (host, mut old) = writer(&lab, way, "b", 0);
    assert_eq!(flush(&mut old), Ok(()));
    let (_new, mut new) = successor(&lab, Way::Grant, "a", 1);
    assert_eq!([flush(&mut old), flush(&mut new)], [REFUSED, Ok(())]);
    if way == Way::Process {
        restart_gateway(&lab, "b");
        assert_eq!(flush(&mut host.connect()), REFUSED);
    }
    for way in [Way::Process, Way::Anonymous] {
        let (_tool, mut connection) = reader(&lab, way, "b");
        expect_block(&mut connection, 1);
        assert_eq!([flush(&mut connection), write(&mut new, 1)], [Ok(()), Ok(())]);
    }
}

#[test]
fn a_host_that_was_replaced_across_a_split_cannot_flush() {
    let lab = lab_with("auto");
    lab.wait_in_sync();
    let (_old, mut old) = writer(&lab, Way::Process, "b", 0);
    lab.split(&[("g", "a")]);
    let (_new, mut new) = writer(&lab, Way::Grant, "a", 1);
    assert_eq!([flush(&mut old), flush(&mut new)], [REFUSED, Ok(())]);
}
