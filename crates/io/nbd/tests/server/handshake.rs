use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use twinsite_nbd::rig::{Backend, Reply};
use twinsite_nbd::wire::{allocation, command, errno, option, option_reply};
use twinsite_nbd::{Caller, Command, ConnectionError, Export, Refusal, RequestInfo};

use crate::client::*;

#[test]
fn refused_options_leave_the_handshake_usable() {
    run(async {
        let mut client = Client::new(memory()).greet(3).await;
        let unknown = (
            option_reply::UNKNOWN,
            b"no volume is called \"nope\", or it is not attached to this host".to_vec(),
        );
        assert_eq!(client.option(option::GO, &info_request("nope")).await, [unknown]);
        let too_early = contexts("disk", allocation::NAME);
        for (code, data, verdict) in [
            (option::INFO, &info_request("")[..], option_reply::UNKNOWN),
            (option::GO, &[0xff; 9], option_reply::INVALID),
            (option::GO, &info_request(&"x".repeat(4097)), option_reply::INVALID),
            (option::LIST, &[0], option_reply::INVALID),
            (option::SET_META_CONTEXT, &too_early, option_reply::INVALID),
            (999, &[1, 2, 3], option_reply::UNSUPPORTED),
            (option::GO, &info_request("disk"), option_reply::ACK),
        ] {
            assert_eq!(client.verdict(code, data).await, verdict, "option {code}");
        }
        assert_eq!(client.call(header(command::READ, 0, 512), 0).await.data, [0; 512]);
    });
}

#[test]
fn export_name_pads_its_reply_unless_asked_not_to() {
    for (flags, padding) in [(1, 124), (3, 0)] {
        run(async {
            let mut client = Client::new(memory()).greet(flags).await;
            client.put(&encode_option(option::EXPORT_NAME, b"disk")).await;
            assert_eq!(client.take(10 + padding).await[..8], SIZE.to_be_bytes());
            assert_eq!(client.call(header(command::WRITE, 0, 512), 1).await.error, 0);
        });
    }
}

#[test]
fn block_status_holds_only_for_the_export_it_was_selected_for() {
    run(async {
        let mut client = Client::new(memory()).greet(3).await;
        client.option(option::STRUCTURED_REPLY, &[]).await;
        client.option(option::SET_META_CONTEXT, &contexts("other", allocation::NAME)).await;
        client.option(option::GO, &info_request("disk")).await;
        let response = client.call(header(command::BLOCK_STATUS, 0, 512), 0).await;
        assert_eq!(response.error, errno::EINVAL);
    });
}

#[test]
fn abort_is_acknowledged() {
    run(async {
        let mut client = Client::new(memory()).greet(3).await;
        assert_eq!(client.verdict(option::ABORT, &[]).await, option_reply::ACK);
        client.ending().await.unwrap();
    });
}

#[test]
fn each_invalid_handshake_ends_with_its_reason() {
    use ConnectionError::*;
    let ending = |flags, bytes: &[u8]| {
        run(async {
            let mut client = Client::new(memory()).greet(flags).await;
            client.put(bytes).await;
            client.ending().await.unwrap_err()
        })
    };
    assert!(matches!(ending(0, b""), ClientFlags(0)));
    assert!(matches!(ending(7, b""), ClientFlags(7)));
    assert!(matches!(ending(3, b""), HandshakeTimeout));
    assert!(matches!(ending(3, b"IHAVEOPT\0\0"), HandshakeTimeout));
    assert!(matches!(ending(3, b"GET / HTTP/1.1"), OptionMagic(_)));
    assert!(matches!(ending(3, b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff"), OptionTooLong(_)));
    assert!(matches!(ending(3, &encode_option(option::EXPORT_NAME, b"nope")), UnknownExport(_)));
}

/// It has 1,000 exports, takes 2 ms to find one, and makes each as large as its number and `growth` together.
#[derive(Default)]
struct Distant {
    growth: Cell<u64>,
}

impl Backend for Distant {
    type Volume = ();
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        (0..1000).map(|it| it.to_string()).collect()
    }

    async fn find(&self, name: &str, _: Caller<'_>) -> Result<Export<()>, Refusal> {
        sleep(Duration::from_millis(2)).await;
        Ok(Export::new(name.parse::<u64>().unwrap() + self.growth.get(), ()))
    }

    async fn permit(&self, (): &(), _: RequestInfo) {}

    fn submit(&self, (): &(), _: Command, _: Reply, (): ()) {}
}

#[test]
fn a_listing_looks_exports_up_together_but_nobody_else_gets_an_old_answer() {
    async fn size(client: &mut Client, code: u32, export: u64) -> u64 {
        let replies = client.option(code, &info_request(&export.to_string())).await;
        u64::from_be_bytes(*replies[0].1[2..].first_chunk().unwrap())
    }
    for (code, next, pause) in
        [(option::GO, 900, 0), (option::INFO, 901, 0), (option::INFO, 900, 2)]
    {
        run(async {
            let (backend, began) = (Rc::new(Distant::default()), Instant::now());
            let mut client = Client::new(backend.clone()).greet(3).await;
            client.option(option::LIST, &[]).await;
            for export in 0..900 {
                assert_eq!(size(&mut client, option::INFO, export).await, export);
            }
            assert!(began.elapsed() < Duration::from_millis(200));
            backend.growth.set(4096);
            sleep(Duration::from_secs(pause)).await;
            assert_eq!(size(&mut client, code, next).await, next + 4096);
        });
    }
}
