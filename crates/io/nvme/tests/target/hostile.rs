//! Turns any bytes into a story of bad callers. The fuzzer uses it too.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use twinsite_nvme::auth::{Secret, Secrets};
use twinsite_nvme::command::{Command, admin, fabrics, io};
use twinsite_nvme::initiator::Session;
use twinsite_nvme::pages::ConnectData;
use twinsite_nvme::pdu::{Digests, Hello, Pdu, Transfer};
use twinsite_nvme::target::{Access, Ending};
use twinsite_nvme::{Nqn, TRANSFER_MAX};
use zerocopy::IntoBytes;

use super::pipe::{BOTH, Raw, Rig, SIZE, subsystem};

struct Dice<'a>(&'a [u8]);

impl Dice<'_> {
    fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[usize::from(self.byte()) % choices.len()]
    }

    fn bytes(&mut self) -> Vec<u8> {
        Vec::from_iter((0..self.byte()).map(|_| self.byte()))
    }

    /// Mostly a number that means something.
    fn word(&mut self) -> u32 {
        match self.byte() {
            0..80 => 0,
            80..160 => u32::from(self.byte() % 16),
            160..240 => {
                self.pick(&[0x14, 0x1c, 0x70, 0x81, 0x101, 0x800, 0x3ff_0070, 0x3ff_000c, !0])
            }
            _ => u32::from_le_bytes([(); 4].map(|()| self.byte())),
        }
    }

    fn command(&mut self) -> (Command, Bytes) {
        let mut words = [(); 4].map(|()| self.word());
        let (mut command, data) = match self.byte() % 8 {
            0 => {
                let kind = self.pick(&[fabrics::AUTH_SEND, fabrics::AUTH_RECEIVE]);
                let mut message = self.pick(&[[0, 0], [1, 2], [1, 4], [0, 0xf0]]).to_vec();
                message.extend(self.bytes());
                let command = Command::fabrics(kind, &[fabrics::CHAP, 4096]);
                match kind {
                    fabrics::AUTH_SEND => (command.with_capsule(message.len()), message),
                    _ => (command.with_transfer(4096), Vec::new()),
                }
            }
            1 => (Command::fabrics(self.byte() % 8, &words), Vec::new()),
            2 | 3 => {
                let (offset, len) =
                    (512 * u64::from(words[0]), self.pick(&[512, 1024, TRANSFER_MAX]));
                (Command::blocks(self.pick(&[io::READ, io::WRITE]), 1, offset, len), Vec::new())
            }
            _ => {
                let opcode =
                    self.pick(&[0, 1, 2, 6, 8, 9, 10, 12, 13, 14, 17, 21, admin::KEEP_ALIVE]);
                words[0] |= self.pick(&[0, 0x3ff << 16]);
                let len = self.pick(&[0, 4, 16, 512, 4096, 4096, !0]);
                (
                    Command::new(opcode, self.pick(&[1, 1, 0, 7, !0]), &words).with_transfer(len),
                    Vec::new(),
                )
            }
        };
        command.id.set(self.byte().into());
        (command, data.into())
    }
}

pub(crate) fn play(input: &[u8]) {
    let (rig, mut dice) = (Rig::new(), Dice(input));
    let digests = dice.pick(&[Digests::default(), BOTH]);
    let (caller, mut bystander) = (rig.host(1, digests), rig.host(2, BOTH));
    bystander.secrets = Some(Secrets { host: Secret::new([9; 32]), controller: None });
    rig.server().hosts.insert(bystander.name.clone(), bystander.secrets.clone());
    rig.server().resize(2, SIZE);
    rig.server().add_portal("192.0.2.1:4420".parse().unwrap());
    let (mut bystanders_admin, mut bystanders_io) = rig.connect(&bystander);

    let (admin, io) = rig.connect(&caller);
    let discovery = Session::admin(rig.pipe(), &caller, &Nqn::discovery()).unwrap();
    let mut sockets = Vec::from([admin, io, discovery].map(|it| Raw::of(it, digests)));
    // One says that it is the bystander, and the other says nothing.
    sockets.extend([(); 2].map(|()| Raw::new(rig.pipe(), digests)));
    let (host, subsystem) = (bystander.name.to_field(), subsystem().to_field());
    let mut data = ConnectData::default();
    (data.host, data.subsystem, data.controller) =
        (host, subsystem, fabrics::ANY_CONTROLLER.into());
    let connect =
        Command::fabrics(fabrics::CONNECT, &[0, 31, 5000]).with_capsule(size_of_val(&data));
    sockets[3].send(|it| it.hello(&Hello::new(digests, 0)));
    sockets[3].send(|it| it.command(&connect, data.as_bytes().to_vec().into()));

    let mut asked = Vec::new();
    while !dice.0.is_empty() {
        let which = dice.pick(&[0, 0, 1, 1, 1, 1, 2, 3, 4]);
        let socket = &mut sockets[which];
        let mut bytes = match dice.byte() {
            0..160 => {
                let (command, data) = dice.command();
                socket.encode(|it| it.command(&command, data))
            }
            160..235 if which == 1 && !asked.is_empty() => {
                let transfer: Transfer = asked.swap_remove(usize::from(dice.byte()) % asked.len());
                let mut data = Vec::from_iter(
                    (0..dice.byte() % 4 * 4).flat_map(|_| dice.word().to_le_bytes()),
                );
                data.resize(transfer.len.get() as usize, 0);
                socket.encode(|it| it.data(&transfer, &[data.into()], true))
            }
            160..245 => {
                let access =
                    dice.pick(&[Access::Optimized, Access::Optimized, Access::Inaccessible]);
                let (mut server, seconds) = (rig.server(), dice.pick(&[0, 0, 0, 1, 11]));
                server.change_view(|it| it.access = access);
                let now = server.now + Duration::from_secs(seconds);
                server.set_time(now);
                Vec::new()
            }
            245..252 => socket.encode(|it| it.hello(&Hello::new(digests, dice.word()))),
            _ => dice.bytes(),
        };
        if dice.byte() > 245 && !bytes.is_empty() {
            let at = usize::from(dice.byte()) % bytes.len();
            bytes[at] ^= dice.byte();
        }
        socket.pipe.write_all(&bytes).unwrap();
        let replies = socket.replies();
        for (place, pdu) in replies.iter().enumerate() {
            match pdu {
                Pdu::Ready(transfer) => asked.push(*transfer),
                Pdu::Termination(told) => {
                    assert_eq!(place + 1, replies.len(), "something follows a termination");
                    let ending = socket.pipe.ending().expect("it goes on after a termination");
                    assert!(!matches!(ending, Ending::Violation(it) if it != *told));
                }
                _ => {}
            }
        }
        bystanders_admin.keep_alive().unwrap();
    }

    let mut server = rig.server();
    let proven = server.subsystems[0].associations().filter(|it| it.is_proven);
    assert_eq!(proven.filter(|it| it.connect.host == bystander.name).count(), 1);
    server.change_view(|it| it.access = Access::Optimized);
    drop(server);
    let data = Bytes::from(vec![3; 4096]);
    bystanders_io.write(2, 0, data.clone()).unwrap();
    assert_eq!(bystanders_io.read(2, 0, 4096).unwrap(), data);
}
