//! A client that can be made to say anything, joined to the server in memory.

use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::{JoinHandle, LocalSet};
use twinsite_nbd::memory::Memory;
use twinsite_nbd::rig::{Backend, serve_connection};
use twinsite_nbd::wire::{RequestHeader, allocation, chunk, command, magic, option, option_reply};
use twinsite_nbd::{Budgets, ConnectionError, Limits};

pub(crate) const SIZE: u64 = 1 << 40;

pub(crate) fn memory() -> Rc<Memory> {
    Rc::new(Memory::default().with_volume("disk", SIZE).with_volume("other", SIZE))
}

/// Runs on a virtual clock, which moves only when every task waits. So a hang fails at once.
pub(crate) fn run<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let limited = async { tokio::time::timeout(Duration::from_secs(86_400), test).await };
    LocalSet::new().block_on(&runtime, limited).expect("the test hung")
}

/// Returns once the server has done all that it can.
pub(crate) async fn settle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

pub(crate) fn header(command: u16, offset: u64, len: u32) -> RequestHeader {
    RequestHeader { flags: 0, command, cookie: offset, offset, len }
}

pub(crate) fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

pub(crate) fn info_request(export: &str) -> Vec<u8> {
    [string(export), vec![0, 0]].concat()
}

pub(crate) fn contexts(export: &str, query: &str) -> Vec<u8> {
    [string(export), vec![0, 0, 0, 1], string(query)].concat()
}

pub(crate) fn encode_option(code: u32, data: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u64(magic::OPTION);
    bytes.put_u32(code);
    bytes.put_u32(data.len() as u32);
    bytes.put_slice(data);
    bytes
}

#[derive(Debug, Default)]
pub(crate) struct Response {
    pub(crate) cookie: u64,
    pub(crate) error: u32,
    /// With holes filled in.
    pub(crate) data: Vec<u8>,
    /// Lengths and flags.
    pub(crate) runs: Vec<(u32, u32)>,
    /// The kind of each, if the reply was structured.
    pub(crate) chunks: Vec<u16>,
}

pub(crate) struct Client {
    pub(crate) stream: DuplexStream,
    pub(crate) server: JoinHandle<Result<(), ConnectionError>>,
}

impl Client {
    /// `window` is how many bytes may be on their way in each direction.
    pub(crate) fn raw(
        backend: Rc<impl Backend + 'static>,
        budgets: impl Into<Budgets>,
        window: usize,
    ) -> Client {
        let ((stream, far), budgets) = (tokio::io::duplex(window), budgets.into());
        let server = tokio::task::spawn_local(async move {
            let (reader, writer) = tokio::io::split(far);
            serve_connection(reader, writer, &*backend, budgets).await
        });
        Client { stream, server }
    }

    pub(crate) fn new(backend: Rc<impl Backend + 'static>) -> Client {
        Client::raw(backend, Limits::default(), 64 << 10)
    }

    pub(crate) async fn greet(mut self, flags: u32) -> Client {
        assert_eq!(self.take(18).await, b"NBDMAGICIHAVEOPT\0\x03");
        self.put(&flags.to_be_bytes()).await;
        self
    }

    pub(crate) async fn open(self, structured: bool) -> Client {
        let mut client = self.greet(3).await;
        if structured {
            client.option(option::STRUCTURED_REPLY, &[]).await;
            client.option(option::SET_META_CONTEXT, &contexts("disk", allocation::NAME)).await;
        }
        assert_eq!(client.verdict(option::GO, &info_request("disk")).await, option_reply::ACK);
        client
    }

    /// Returns the kind and data of each reply.
    pub(crate) async fn option(&mut self, code: u32, data: &[u8]) -> Vec<(u32, Vec<u8>)> {
        self.put(&encode_option(code, data)).await;
        let mut replies = Vec::new();
        loop {
            let mut head = &self.take(20).await[..];
            assert_eq!((head.get_u64(), head.get_u32()), (magic::OPTION_REPLY, code));
            let kind = head.get_u32();
            replies.push((kind, self.take(head.get_u32()).await));
            if kind == option_reply::ACK || kind & option_reply::ERROR != 0 {
                return replies;
            }
        }
    }

    pub(crate) async fn verdict(&mut self, code: u32, data: &[u8]) -> u32 {
        self.option(code, data).await.pop().unwrap().0
    }

    /// A write's payload is all `fill`.
    pub(crate) async fn send(&mut self, header: RequestHeader, fill: u8) {
        let mut bytes = Vec::new();
        header.encode(&mut bytes);
        bytes.put_bytes(fill, header.payload());
        self.put(&bytes).await;
    }

    pub(crate) async fn call(&mut self, header: RequestHeader, fill: u8) -> Response {
        self.send(header, fill).await;
        let response = self.receive(header).await;
        assert_eq!(response.cookie, header.cookie);
        response
    }

    /// Takes the next reply, as one to a request like this.
    pub(crate) async fn receive(&mut self, like: RequestHeader) -> Response {
        let mut response = Response::default();
        loop {
            let start = self.stream.read_u32().await.unwrap();
            if start == magic::SIMPLE_REPLY {
                let mut head = &self.take(12).await[..];
                (response.error, response.cookie) = (head.get_u32(), head.get_u64());
                if like.command == command::READ && response.error == 0 {
                    response.data = self.take(like.len).await;
                }
                return response;
            }
            assert_eq!(start, magic::STRUCTURED_REPLY);
            let mut head = &self.take(16).await[..];
            let (flags, kind) = (head.get_u16(), head.get_u16());
            response.cookie = head.get_u64();
            response.absorb(kind, &self.take(head.get_u32()).await, like.offset);
            if flags & chunk::DONE != 0 {
                return response;
            }
        }
    }

    pub(crate) async fn put(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub(crate) async fn take(&mut self, len: u32) -> Vec<u8> {
        let mut bytes = vec![0; len as usize];
        self.stream.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// Waits for the server to hang up.
    pub(crate) async fn ending(self) -> Result<(), ConnectionError> {
        self.server.await.unwrap()
    }
}

impl Response {
    fn absorb(&mut self, kind: u16, mut body: &[u8], offset: u64) {
        self.chunks.push(kind);
        if matches!(kind, chunk::DATA | chunk::HOLE) {
            assert_eq!(body.get_u64(), offset + self.data.len() as u64);
        }
        match kind {
            chunk::NONE => assert!(body.is_empty()),
            chunk::DATA => self.data.put_slice(body),
            chunk::HOLE => self.data.put_bytes(0, body.get_u32() as usize),
            chunk::ERROR => {
                self.error = body.get_u32();
                assert_eq!(body.get_u16() as usize, body.len());
            }
            chunk::BLOCK_STATUS => {
                assert_eq!(body.get_u32(), allocation::ID);
                self.runs = body.chunks(8).map(|mut run| (run.get_u32(), run.get_u32())).collect();
            }
            other => panic!("a chunk of kind {other}"),
        }
    }
}
