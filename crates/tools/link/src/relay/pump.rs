//! A thread that steps its flows in the order of their deadlines.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rustc_hash::FxHashMap;
use twinsite_busy_poll::BusyPoll;

use super::alarm::{Alarm, EarlyRiser};
use super::packet::Buffers;
use super::{BELL, Flow, Shared, balance};

/// How long work may go on without a look for new packets and orders.
const SPELL: Duration = Duration::from_micros(100);

/// A pump that dozes delivers so much later, and with that whatever else has become due.
const DOZE_SLACK: Duration = Duration::from_micros(150);

type FlowId = usize;

pub(super) enum Order {
    Carry(FlowId, Box<Flow>),
    ReviewGates,
    Stop,
}

pub(super) struct Pump {
    number: usize,
    poll: Poll,
    alarm: EarlyRiser,
    busy_poll: BusyPoll,
    /// In a large lab, the shortest delay. A packet carries the time of its arrival, so it can lie unread for
    /// that long, and need not wake a pump that will wake by then anyway.
    doze: Option<Duration>,
    orders: Receiver<Order>,
    shared: Arc<Shared>,
    flows: FxHashMap<FlowId, Entry>,
    /// One counts only if it is its flow's `due`.
    deadlines: BinaryHeap<Reverse<(Instant, FlowId)>>,
    buffers: Buffers,
    /// The work since the period began, and the flows that have had enough of it to be moved.
    period_began: Instant,
    worked: Duration,
    busy: Vec<FlowId>,
}

struct Entry {
    flow: Box<Flow>,
    due: Option<Instant>,
    /// The work for it in the period that began then.
    worked: (Instant, Duration),
}

impl Pump {
    pub(super) fn new(
        number: usize,
        poll: Poll,
        orders: Receiver<Order>,
        shared: Arc<Shared>,
        packet_bytes: usize,
        busy_poll: BusyPoll,
        doze: Option<Duration>,
    ) -> io::Result<Pump> {
        Ok(Pump {
            number,
            alarm: EarlyRiser::new(Alarm::new(poll.registry())?, doze.is_none()),
            poll,
            busy_poll,
            doze,
            orders,
            shared,
            flows: FxHashMap::default(),
            deadlines: BinaryHeap::new(),
            buffers: Buffers::new(packet_bytes),
            period_began: Instant::now(),
            worked: Duration::ZERO,
            busy: Vec::new(),
        })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            self.wait(&mut events)?;
            let now = Instant::now();
            for event in &events {
                if event.token() == BELL && self.obey(now)?.is_break() {
                    return Ok(());
                }
                let Token(id) = event.token();
                if let Some(entry) = self.flows.get_mut(&id).filter(|_| event.is_readable()) {
                    entry.flow.notice_input(event.is_read_closed());
                }
                self.schedule(id, now);
            }
            self.work(now)?;
            if now >= self.period_began + balance::PERIOD {
                self.balance(now)?;
            }
        }
    }

    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        let now = Instant::now();
        let mut deadline = self.deadlines.peek().map(|Reverse((time, _))| *time);
        if deadline.is_some_and(|time| time <= now) || self.busy_poll.should_poll() {
            deadline = Some(now);
        } else if let Some(soon) =
            deadline.filter(|it| self.doze.is_some_and(|most| *it <= now + most))
        {
            std::thread::sleep(soon - now + DOZE_SLACK);
        } else if self.shared.pumps[self.number].load.get() >= balance::BUSY {
            // The others must learn that it has room.
            deadline.get_or_insert(self.period_began + balance::PERIOD);
        }
        self.alarm.sleep(&mut self.poll, events, deadline)
    }

    fn obey(&mut self, now: Instant) -> io::Result<ControlFlow<()>> {
        while let Ok(order) = self.orders.try_recv() {
            match order {
                Order::Carry(id, flow) => {
                    flow.register(self.poll.registry(), Token(id))?;
                    self.flows.insert(id, Entry { flow, due: None, worked: (now, Duration::ZERO) });
                    self.schedule(id, now);
                }
                Order::ReviewGates => {
                    for id in Vec::from_iter(self.flows.keys().copied()) {
                        self.schedule(id, now);
                    }
                }
                Order::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Gives a flow a step at that `time` at the latest.
    fn schedule(&mut self, id: FlowId, time: Instant) {
        if let Some(entry) = self.flows.get_mut(&id)
            && entry.due.is_none_or(|due| time < due)
        {
            entry.due = Some(time);
            self.deadlines.push(Reverse((time, id)));
        }
    }

    fn work(&mut self, start: Instant) -> io::Result<()> {
        let (mut now, busy) = (start, balance::PERIOD.mul_f32(balance::BUSY));
        while let Some(&Reverse((time, id))) = self.deadlines.peek()
            && time <= now
            && now < start + SPELL
        {
            self.deadlines.pop();
            let Some(entry) = self.flows.get_mut(&id).filter(|it| it.due == Some(time)) else {
                continue;
            };
            entry.due = None;
            let stepped = entry.flow.step(now, &mut self.buffers);
            if stepped
                .and_then(|()| entry.flow.watch_room(self.poll.registry(), Token(id)))
                .is_err()
            {
                self.remove(id)?;
                self.shared.open_flows.fetch_sub(1, Relaxed);
                continue;
            }
            let began = std::mem::replace(&mut now, Instant::now());
            let (period, before) = entry.worked;
            let before = if period == self.period_began { before } else { Duration::ZERO };
            entry.worked = (self.period_began, before + (now - began));
            if before < busy && entry.worked.1 >= busy {
                self.busy.push(id);
            }
            if let Some(time) = entry.flow.next_step(now) {
                self.schedule(id, time);
            }
        }
        if now > start {
            self.worked += now - start;
            self.busy_poll.worked();
        }
        Ok(())
    }

    fn remove(&mut self, id: FlowId) -> io::Result<Box<Flow>> {
        let Entry { flow, .. } = self.flows.remove(&id).expect("it has just been found");
        flow.deregister(self.poll.registry()).map(|()| flow)
    }

    /// Ends a period.
    fn balance(&mut self, now: Instant) -> io::Result<()> {
        let period = now - std::mem::replace(&mut self.period_began, now);
        let (shared, own) = (self.shared.clone(), self.number);
        let mut loads = Vec::from_iter(shared.pumps.iter().map(|pump| pump.load.get()));
        loads[own] = std::mem::take(&mut self.worked).div_duration_f32(period);
        for id in std::mem::take(&mut self.busy) {
            let Some(entry) = self.flows.get(&id) else { continue };
            let share = entry.worked.1.div_duration_f32(period);
            if let Some(other) = balance::destination(&loads, own, share) {
                (loads[own], loads[other]) = (loads[own] - share, loads[other] + share);
                shared.pumps[other].load.set(loads[other]);
                shared.pumps[other].order(Order::Carry(id, self.remove(id)?));
            }
        }
        shared.pumps[own].load.set(loads[own]);
        Ok(())
    }
}
