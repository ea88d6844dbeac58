//! Schedules a process's two stages, as its threads would.
//!
//! Each stage has its own inputs and its own next turn. A batch from one to the other either arrives
//! at once, as it does while they share a thread, or after a random delay. The other stage may have any
//! number of turns meanwhile, and a crash loses what is on its way. A fault can also hang one stage.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Timestamp;
use node::{Effect, Input, Scope, Time};

use crate::clock::{Clock, us};
use crate::machine::Process;
use crate::rng::SimRng;

/// How often a batch arrives at once, in a hundred.
const AT_ONCE_PERCENT: u32 = 50;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Stage {
    Replication,
    Execution,
}

/// What waits for one stage.
pub struct Thread<Batch> {
    inbox: Vec<Input>,
    /// The other stage's batches, each with the time at which it arrives.
    batches: VecDeque<(Time, Batch)>,
    next_turn: Time,
    pub hung_until: Time,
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
        let batch = self.batches.front().map_or(Time::MAX, |&(arrives, _)| arrives);
        self.next_turn.min(batch).max(self.hung_until)
    }

    fn next_batch(&mut self, now: Time) -> Option<Batch> {
        self.batches.pop_front_if(|(arrives, _)| *arrives <= now).map(|(_, batch)| batch)
    }

    /// Makes all that waits for it due now.
    fn hurry(&mut self, now: Time) {
        self.next_turn = self.next_turn.min(now);
        self.batches.iter_mut().for_each(|(arrives, _)| *arrives = now.min(*arrives));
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
    pub effects: &'a mut Vec<Effect>,
    pub had_input: bool,
    /// Whether execution has had a turn in which it could answer calls.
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
        self.replication.due().min(self.execution.due()).max(self.paused_until)
    }

    /// Gives both stages a turn now, with all that is on its way to them.
    pub fn wake(&mut self, now: Time) {
        self.replication.hurry(now);
        self.execution.hurry(now);
    }

    /// The same, unless the process or one of its stages is paused. Returns whether they are due.
    pub fn wake_unless_paused(&mut self, now: Time) -> bool {
        self.wake(now);
        self.paused_until.max(self.replication.hung_until).max(self.execution.hung_until) <= now
    }

    pub fn hang(&mut self, stage: Stage, until: Time) {
        match stage {
            Stage::Replication => self.replication.hung_until = until,
            Stage::Execution => self.execution.hung_until = until,
        }
    }

    /// Runs the turns that are due, in the order of a real event loop.
    pub fn iterate(&mut self, iteration: &mut Iteration) {
        self.replicate(iteration);
        if !iteration.has_halted() {
            self.execute(iteration);
        }
        if !iteration.has_halted() {
            self.replicate(iteration);
        }
    }

    fn replicate(&mut self, it: &mut Iteration) {
        let (thread, stage) = (&mut self.replication, &mut self.node.replication);
        if thread.due() > it.now {
            return;
        }
        let reading = it.clock.read(it.now);
        while let Some(batch) = thread.next_batch(it.now) {
            stage.take(reading, batch);
        }
        if !stage.is_held_up() {
            it.had_input |= !thread.inbox.is_empty();
            thread.inbox.drain(..).for_each(|input| stage.step(reading, input));
            let batch = stage.poll(reading, it.effects);
            self.execution.batches.extend(batch.map(|batch| (it.arrival(), batch)));
        }
        thread.next_turn = it.next_turn(stage.wake_at());
    }

    fn execute(&mut self, it: &mut Iteration) {
        let (thread, stage) = (&mut self.execution, &mut self.node.execution);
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
        while let Some(batch) = thread.next_batch(it.now) {
            stage.take(reading, batch);
        }
        for scope in [Scope::Intake, Scope::Full] {
            let batch = stage.poll(reading, it.wall_clock, scope, it.effects);
            self.replication.batches.extend(batch.map(|batch| (it.arrival(), batch)));
            if it.has_halted() {
                return;
            }
        }
        it.has_answered = !stage.is_held_up();
        if it.has_answered {
            stage.note_turn(self.turn_takes);
            thread.hung_until = it.now + self.turn_takes;
        }
        thread.next_turn = it.next_turn(stage.wake_at());
    }
}
