//! Schedules a process's three stages, as its threads would.
//!
//! Each stage has its own inputs and its own next turn. A batch from one to another either arrives
//! at once, as it does while they share a thread, or after a random delay. The other stage may have any
//! number of turns meanwhile, and a crash loses what is on its way. A fault can also hang one stage.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Timestamp;
use node::{Effect, Input, RuleOut, Scope, Time};

use crate::clock::{Clock, us};
use crate::machine::Process;
use crate::rng::SimRng;

/// How often a batch arrives at once, in a hundred.
const AT_ONCE_PERCENT: u32 = 50;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Stage {
    Replication,
    Execution,
    Gateway,
}

/// What waits for one stage.
pub struct Thread<Batch> {
    inbox: Vec<Input>,
    batches: Batches<Batch>,
    next_turn: Time,
    pub hung_until: Time,
}

/// Another stage's batches, each with the time at which it arrives, and whether it then wakes the thread.
pub struct Batches<Batch>(VecDeque<(Time, bool, Batch)>);

impl<Batch> Default for Batches<Batch> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Batch> Batches<Batch> {
    fn push(&mut self, batch: Batch, wakes: bool, it: &mut Iteration) {
        let before = self.0.back().map_or(Time::ZERO, |&(arrives, ..)| arrives);
        self.0.push_back((it.arrival().max(before), wakes, batch));
    }

    fn due(&self) -> Time {
        self.0.iter().find(|&&(_, wakes, _)| wakes).map_or(Time::MAX, |&(arrives, ..)| arrives)
    }

    fn next(&mut self, now: Time) -> Option<Batch> {
        self.0.pop_front_if(|(arrives, ..)| *arrives <= now).map(|(.., batch)| batch)
    }

    fn hurry(&mut self, now: Time) {
        self.0.iter_mut().for_each(|(arrives, ..)| *arrives = now.min(*arrives));
    }
}

impl<Batch> Thread<Batch> {
    pub fn new(first_turn: Time) -> Self {
        let (inbox, batches) = Default::default();
        Self { inbox, batches, next_turn: first_turn, hung_until: Time::ZERO }
    }

    pub fn give(&mut self, input: Input, wake_by: Time) {
        self.inbox.push(input);
        self.next_turn = self.next_turn.min(wake_by);
    }

    fn due(&self) -> Time {
        self.next_turn.min(self.batches.due()).max(self.hung_until)
    }

    /// Makes all that waits for it due now.
    fn hurry(&mut self, now: Time) {
        self.next_turn = self.next_turn.min(now);
        self.batches.hurry(now);
    }
}

/// The moment of one iteration, and what it has done so far.
pub struct Iteration<'a> {
    pub now: Time,
    pub clock: &'a Clock,
    pub wall_clock: Timestamp,
    /// The longest delay of a batch.
    pub handover: Duration,
    pub rng: &'a mut SimRng,
    pub rule_out: RuleOut<'a>,
    pub effects: &'a mut Vec<Effect>,
    pub had_input: bool,
    /// Whether the gateway has had a turn in which it could answer calls.
    pub has_answered: bool,
}

impl Iteration<'_> {
    fn arrival(&mut self) -> Time {
        let is_delayed = !self.handover.is_zero() && !self.rng.percent(AT_ONCE_PERCENT);
        self.now + if is_delayed { self.rng.up_to(self.handover) } else { Duration::ZERO }
    }

    fn has_halted(&self) -> bool {
        matches!(self.effects.last(), Some(Effect::Halt(..)))
    }

    fn next_turn(&self, wake_at: Time) -> Time {
        if wake_at == Time::MAX { wake_at } else { self.clock.when(wake_at).max(self.now + us(1)) }
    }
}

impl Process {
    pub fn due(&self) -> Time {
        let due = self.replication.due().min(self.execution_due()).min(self.gateway.due());
        due.max(self.paused_until)
    }

    fn execution_due(&self) -> Time {
        self.execution.due().min(self.from_gateway.due().max(self.execution.hung_until))
    }

    /// Gives every stage a turn now, with all that is on its way to them.
    pub fn wake(&mut self, now: Time) {
        self.replication.hurry(now);
        self.execution.hurry(now);
        self.from_gateway.hurry(now);
        self.gateway.hurry(now);
    }

    /// The same, unless the process or one of its stages is paused. Returns whether they are due.
    pub fn wake_unless_paused(&mut self, now: Time) -> bool {
        self.wake(now);
        let hangs =
            [self.replication.hung_until, self.execution.hung_until, self.gateway.hung_until];
        hangs.into_iter().fold(self.paused_until, Time::max) <= now
    }

    pub fn hang(&mut self, stage: Stage, until: Time) {
        match stage {
            Stage::Replication => self.replication.hung_until = until,
            Stage::Execution => self.execution.hung_until = until,
            Stage::Gateway => self.gateway.hung_until = until,
        }
    }

    /// Runs the turns that are due, in the order in which a call and its answer pass through the stages.
    pub fn iterate(&mut self, iteration: &mut Iteration) {
        for turn in [Self::serve, Self::replicate, Self::execute, Self::replicate, Self::serve] {
            turn(self, iteration);
            if iteration.has_halted() {
                return;
            }
        }
    }

    fn serve(&mut self, it: &mut Iteration) {
        let (thread, stage) = (&mut self.gateway, &mut self.node.gateway);
        if thread.due() > it.now {
            return;
        }
        let reading = it.clock.read(it.now);
        it.had_input |= !thread.inbox.is_empty();
        for input in thread.inbox.drain(..) {
            if let Input::Call(call, ..) = input {
                self.calls.insert(call, reading);
            }
            stage.step(reading, input);
        }
        while let Some(batch) = thread.batches.next(it.now) {
            stage.take(reading, batch);
        }
        if let Some(batch) = stage.poll(reading, it.rule_out, it.effects) {
            let wakes = batch.is_urgent();
            self.from_gateway.push(batch, wakes, it);
        }
        it.has_answered = !stage.is_held_up();
        thread.next_turn = it.next_turn(if stage.is_unfinished() { reading } else { Time::MAX });
    }

    fn replicate(&mut self, it: &mut Iteration) {
        let (thread, stage) = (&mut self.replication, &mut self.node.replication);
        if thread.due() > it.now {
            return;
        }
        let reading = it.clock.read(it.now);
        while let Some(batch) = thread.batches.next(it.now) {
            stage.take(reading, batch);
        }
        if !stage.is_held_up() {
            it.had_input |= !thread.inbox.is_empty();
            thread.inbox.drain(..).for_each(|input| stage.step(reading, input));
            if let Some(batch) = stage.poll(reading, it.effects) {
                self.execution.batches.push(batch, true, it);
            }
        }
        thread.next_turn = it.next_turn(stage.wake_at());
    }

    fn execute(&mut self, it: &mut Iteration) {
        if self.execution_due() > it.now {
            return;
        }
        let (thread, stage) = (&mut self.execution, &mut self.node.execution);
        let reading = it.clock.read(it.now);
        it.had_input |= !thread.inbox.is_empty();
        thread.inbox.drain(..).for_each(|input| stage.step(reading, input));
        while let Some(batch) = self.from_gateway.next(it.now) {
            stage.take_from_gateway(reading, batch);
        }
        while let Some(batch) = thread.batches.next(it.now) {
            stage.take(reading, batch);
        }
        let intake = stage.has_epochs_to_execute().then_some(Scope::Intake);
        for scope in intake.into_iter().chain([Scope::Full]) {
            if let Some(batch) = stage.poll(reading, it.wall_clock, scope, it.effects) {
                self.replication.batches.push(batch, true, it);
            }
            if it.has_halted() {
                return;
            }
            if let Some(batch) = stage.hand_over_to_gateway() {
                let wakes = batch.is_urgent();
                self.gateway.batches.push(batch, wakes, it);
            }
        }
        if !stage.is_held_up() {
            stage.note_turn(self.turn_takes);
            thread.hung_until = it.now + self.turn_takes;
        }
        thread.next_turn = it.next_turn(stage.wake_at());
    }
}
