//! Whatever a client sends, the server ends, and hands its backend only commands that are valid.
#![no_main]

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use twinsite_nbd::memory::{Memory, Volume};
use twinsite_nbd::wire::{allocation, magic, option};
use twinsite_nbd::rig::{Backend, Reply, serve_connection};
use twinsite_nbd::{BLOCK_MIN, Command, Caller, Refusal, Export, Limits, PAYLOAD_MAX, RequestInfo};

/// So large that a request of any length may fit.
const SIZE: u64 = 1 << 40;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [opening, window, rest @ ..] = input else { return };
    let stream = [&handshake(*opening), rest].concat();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(converse(&stream, 1 + usize::from(*window).pow(2)));
});

/// Gives most inputs a head start.
fn handshake(opening: u8) -> Vec<u8> {
    let string = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    let option = |code: u32, data: &[u8]| {
        let len = data.len() as u32;
        [&magic::OPTION.to_be_bytes()[..], &code.to_be_bytes(), &len.to_be_bytes(), data].concat()
    };
    let flags = vec![0, 0, 0, 3];
    let structured = option(option::STRUCTURED_REPLY, &[]);
    let query = [string("d"), vec![0, 0, 0, 1], string(allocation::NAME)].concat();
    let context = option(option::SET_META_CONTEXT, &query);
    let go = option(option::GO, &[string("d"), vec![0, 0]].concat());
    match opening % 4 {
        0 => Vec::new(),
        1 => [flags, structured].concat(),
        2 => [flags, go].concat(),
        _ => [flags, structured, context, go].concat(),
    }
}

/// The bytes arrive `window` at a time. The limits are low so that they are reached.
async fn converse(stream: &[u8], window: usize) {
    let backend = Strict(Memory::default().with_volume("d", SIZE));
    let limits = Limits { requests: 2, bytes: 1024, ..Limits::default() };
    let (mut client, reader) = tokio::io::duplex(window);
    let send = async move { _ = client.write_all(stream).await };
    let serve = serve_connection(reader, tokio::io::sink(), &backend, limits);
    let both = async { tokio::join!(send, serve) };
    let _either_way = tokio::time::timeout(Duration::from_secs(3600), both).await.expect("it hung");
}

struct Strict(Memory);

impl Backend for Strict {
    type Volume = Volume;
    type Permit = ();

    fn list(&self, host: Option<&str>) -> Vec<String> {
        self.0.list(host)
    }

    async fn find(&self, name: &str, caller: Caller<'_>) -> Result<Export<Volume>, Refusal> {
        self.0.find(name, caller).await
    }

    async fn permit(&self, _: &Volume, _: RequestInfo) {}

    fn submit(&self, volume: &Volume, command: Command, reply: Reply, (): ()) {
        let (offset, len, len_max) = match &command {
            Command::Flush => return self.0.submit(volume, command, reply, ()),
            Command::Read { offset, len } => (*offset, *len, PAYLOAD_MAX),
            Command::Write { offset, data } => (*offset, data.len() as u64, PAYLOAD_MAX),
            Command::Zero { offset, len } | Command::Map { offset, len } => {
                (*offset, *len, u32::MAX)
            }
        };
        let aligned = (offset | len).is_multiple_of(BLOCK_MIN.into());
        let inside = offset.checked_add(len).is_some_and(|end| end <= SIZE);
        assert!(aligned && inside && (1..=len_max.into()).contains(&len), "{command:?}");
        self.0.submit(volume, command, reply, ());
    }
}
