use twinsite_nbd::rig::{Backend, Reply};
use twinsite_nbd::wire::command::*;
use twinsite_nbd::wire::errno::*;
use twinsite_nbd::wire::{RequestHeader, chunk, command_flag};
use twinsite_nbd::{
    Answer, Caller, Command, ConnectionError, Export, Failure, PAYLOAD_MAX, Refusal, RequestInfo,
};

use crate::client::*;

fn flagged(flags: u16, header: RequestHeader) -> RequestHeader {
    RequestHeader { flags, ..header }
}

#[test]
fn a_bad_request_gets_its_error_and_changes_nothing() {
    for structured in [false, true] {
        let too_long = if structured { EOVERFLOW } else { EINVAL };
        let cases = [
            (header(READ, SIZE, 512), EINVAL),
            (header(READ, u64::MAX - 511, 1024), EINVAL),
            (header(READ, 0, 0), EINVAL),
            (header(READ, 0, PAYLOAD_MAX + 512), too_long),
            (header(WRITE, 0, PAYLOAD_MAX + 512), too_long),
            (header(WRITE, SIZE - 512, 1024), ENOSPC),
            (header(WRITE, 1, 512), EINVAL),
            (header(WRITE, 0, 100), EINVAL),
            (header(WRITE_ZEROES, SIZE, 512), ENOSPC),
            (header(TRIM, SIZE, 512), EINVAL),
            (header(BLOCK_STATUS, SIZE, 512), EINVAL),
            (header(99, 0, 512), EINVAL),
            (flagged(1 << 9, header(WRITE, 0, 512)), EINVAL),
            (flagged(command_flag::FAST_ZERO, header(TRIM, 0, 512)), EINVAL),
        ];
        run(async {
            let mut client = Client::new(memory()).open(structured).await;
            client.call(header(WRITE, 0, 512), 1).await;
            for (request, error) in cases {
                assert_eq!(client.call(request, 2).await.error, error, "{request:?}");
                assert_eq!(client.call(header(READ, 0, 512), 0).await.data, [1; 512]);
            }
        });
    }
}

#[test]
fn holes_are_sent_as_holes_unless_the_client_objects() {
    run(async {
        let mut client = Client::new(memory()).open(true).await;
        client.call(header(WRITE, 512, 512), 9).await;
        let sparse = client.call(header(READ, 0, 1536), 0).await;
        assert_eq!(sparse.chunks, [chunk::HOLE, chunk::DATA, chunk::HOLE]);
        assert_eq!(sparse.data, [[0; 512], [9; 512], [0; 512]].concat());

        let whole = flagged(command_flag::DONT_FRAGMENT, header(READ, 0, 1536));
        let whole = client.call(whole, 0).await;
        assert_eq!((whole.chunks, whole.data), (vec![chunk::DATA], sparse.data));
    });
}

#[test]
fn block_status_merges_runs_and_zeroing_reaches_four_gibibytes() {
    const LONGEST: u32 = u32::MAX - 511;
    run(async {
        let mut client = Client::new(memory()).open(true).await;
        client.call(header(WRITE, 4096, 8192), 9).await;
        let all = header(BLOCK_STATUS, 0, LONGEST);
        assert_eq!(client.call(all, 0).await.runs, [(4096, 3), (8192, 0), (LONGEST - 12288, 3)]);
        assert_eq!(client.call(flagged(command_flag::ONE_RUN, all), 0).await.runs, [(4096, 3)]);

        let zero = flagged(command_flag::FAST_ZERO, header(WRITE_ZEROES, 0, LONGEST));
        assert_eq!(client.call(zero, 0).await.error, 0);
        assert_eq!(client.call(all, 0).await.runs, [(LONGEST, 3)]);
    });
}

#[test]
fn zeros_that_may_leave_no_hole_are_taken_at_any_length() {
    run(async {
        let mut client = Client::new(memory()).open(true).await;
        client.call(header(WRITE, 0, 4096), 9).await;
        let zeroing = flagged(command_flag::NO_HOLE, header(WRITE_ZEROES, 0, u32::MAX - 511));
        assert_eq!(client.call(zeroing, 0).await.error, 0);
        assert_eq!(client.call(header(READ, 0, 4096), 0).await.data, [0; 4096]);
    });
}

#[test]
fn garbage_closes_only_its_own_connection() {
    run(async {
        let backend = memory();
        let mut good = Client::new(backend.clone()).open(true).await;
        let mut bad = Client::new(backend).open(true).await;
        bad.put(&[0xaa; RequestHeader::SIZE]).await;
        assert!(matches!(bad.ending().await, Err(ConnectionError::RequestMagic(_))));
        assert_eq!(good.call(header(FLUSH, 0, 0), 0).await.error, 0);
    });
}

/// Refuses reads and writes of the first sector as fenced.
struct Fencing;

impl Backend for Fencing {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, _: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        Ok(Export::new(SIZE, ()))
    }

    async fn permit(&self, (): &(), _: RequestInfo) {}

    fn submit(&self, (): &(), command: Command, reply: Reply, (): ()) {
        reply.send(match command {
            Command::Read { offset: 0, .. } | Command::Write { offset: 0, .. } => {
                Err(Failure::Fenced("fenced"))
            }
            _ => Ok(Answer::Written),
        });
    }
}

#[test]
fn flushes_fail_after_a_write_has_been_fenced_but_not_after_a_read() {
    run(async {
        let mut client = Client::new(std::rc::Rc::new(Fencing)).open(true).await;
        for (command, offset, error) in [(READ, 0, 0), (WRITE, 0, EIO), (WRITE, 512, 0)] {
            client.call(header(command, offset, 512), 1).await;
            assert_eq!(client.call(header(FLUSH, 0, 0), 0).await.error, error);
        }
    });
}
