//! Gray failures: machines, disks and links that work, but slowly or only part of the time.

use std::time::Duration;

use node::Time;

use crate::clock::ms;
use crate::nodes::{A, ALL, B, DATA, Nodes};
use crate::rng::{Purpose, SimRng};
use crate::trace::say;
use crate::world::World;

/// Something that stops and runs in turns, and begins with a stop.
#[derive(Clone, Copy, Debug)]
pub struct Rhythm {
    since: Time,
    stop: Duration,
    run: Duration,
}

impl Rhythm {
    /// The first moment from `at` on at which it runs.
    pub fn next_run(&self, at: Time) -> Time {
        let period = (self.stop + self.run).as_nanos();
        let phase = at.checked_sub(self.since).map_or(period, |it| it.as_nanos() % period);
        at + self.stop.saturating_sub(Duration::from_nanos(phase as u64))
    }
}

/// What makes a link slow. As with TCP, its packets keep their order.
#[derive(Clone, Copy, Debug)]
pub enum Impairment {
    /// A queue grows evenly from `since` on, and has added `delay` after `over`.
    Queue { delay: Duration, since: Time, over: Duration },
    /// This many packets in a thousand are lost and sent again, up to `resent_within` later. Those behind
    /// them wait.
    Loss { per_mille: u32, resent_within: Duration },
    /// All the links with a cap that leave one location share this many bytes a second.
    Cap { bytes_per_s: u64 },
    /// Nothing passes while it is stopped.
    Flapping(Rhythm),
}

/// A capped link drops a packet that would wait for longer than this.
const QUEUE_MAX: Duration = ms(2000);

impl Impairment {
    /// How much longer a packet takes, or `None` if it is dropped. A capped link is in use until
    /// `busy_until`.
    pub fn delay(
        self,
        now: Time,
        size: impl FnOnce() -> usize,
        busy_until: &mut Time,
        rng: &mut SimRng,
    ) -> Option<Duration> {
        Some(match self {
            Self::Queue { delay, since, over } if now >= since + over => delay,
            Self::Queue { delay, since, over } => {
                delay.mul_f64((now - since).div_duration_f64(over))
            }
            Self::Loss { per_mille, resent_within } if rng.within(0..1000) < per_mille => {
                rng.up_to(resent_within)
            }
            Self::Loss { .. } => Duration::ZERO,
            Self::Cap { .. } if *busy_until > now + QUEUE_MAX => return None,
            Self::Cap { bytes_per_s } => {
                let takes = Duration::from_nanos(size() as u64 * 1_000_000_000 / bytes_per_s);
                *busy_until = now.max(*busy_until) + takes;
                *busy_until - now
            }
            Self::Flapping(rhythm) => rhythm.next_run(now) - now,
        })
    }
}

impl World<'_> {
    pub fn rhythm(&self, stop: Duration, run: Duration) -> Rhythm {
        Rhythm { since: self.now, stop, run }
    }

    pub fn queue(&self, delay: Duration, over: Duration) -> Impairment {
        Impairment::Queue { delay, since: self.now, over }
    }

    /// Impairs the links between these nodes, in both directions, until the links are repaired.
    pub fn impair(&mut self, one: Nodes, other: Nodes, impairment: Impairment) {
        let (one, other) = (one & self.setup.nodes, other & self.setup.nodes);
        say!(self, Events, "IMPAIR the links between {one} and {other}: {impairment:?}");
        self.network.change(one, other, |link| link.impairment = Some(impairment));
        self.network.change(other, one, |link| link.impairment = Some(impairment));
    }

    /// These machines get a CPU only part of the time, until they are healed.
    pub fn stutter(&mut self, nodes: Nodes, rhythm: Rhythm) {
        say!(self, Events, "STUTTER {}: {rhythm:?}", nodes & self.setup.nodes);
        for node in (nodes & self.setup.nodes).iter() {
            self.machine_mut(node).stutter = Some(rhythm);
        }
    }

    /// Each turn of these processes' execution takes this long, as it does under a heavy load.
    pub fn slow_turns(&mut self, nodes: Nodes, takes: Duration) {
        say!(self, Events, "TURNS of {} take {takes:?}", nodes & self.running());
        for node in (nodes & self.running()).iter() {
            self.machine_mut(node).process.iter_mut().for_each(|it| it.turn_takes = takes);
        }
    }

    /// Every write to these nodes' logs takes exactly `sync`.
    pub fn slow_disks(&mut self, nodes: Nodes, sync: Duration) {
        for node in (nodes & self.setup.nodes).iter() {
            self.slow_disk(node, sync);
            self.machine_mut(node).disk.is_steady = true;
        }
    }

    /// Injects one gray failure of any kind, size and rhythm, or moves the threshold for evicting a site.
    pub fn slow_something_down(&mut self) {
        let (machines, now) = (Vec::from_iter(self.setup.nodes.iter()), self.now);
        let rng = self.streams.of(Purpose::SlowFaults);
        let (one, site) = (Nodes::from(rng.pick(&machines)), rng.pick(&[A, B]));
        let (near, far) = rng.pick(&[(one, ALL), (one, DATA - site), (A, B), (site, ALL - site)]);
        let (some, longest) = (rng.pick(&[one, one, site, DATA]), rng.pick(&[30, 120, 600]));
        let [size, other] = [(); 2].map(|()| rng.millis(5..=longest));
        let rhythm = Rhythm { since: now, stop: size, run: 2 * other };
        let impairment = match rng.within(0..7) {
            0 => Impairment::Queue { delay: size, since: now, over: rng.up_to(ms(2000)) },
            1 => Impairment::Loss { per_mille: rng.within(1..=100), resent_within: size },
            2 => Impairment::Cap { bytes_per_s: rng.within(100_000..=3_000_000) },
            3 => Impairment::Flapping(rhythm),
            4 => return self.stutter(some, rhythm),
            5 => return (some & self.setup.nodes).iter().for_each(|it| self.slow_disk(it, size)),
            _ => {
                let threshold = rng.pick(&[None, Some(ms(50)), Some(ms(400))]);
                return self.set_eviction_threshold(threshold);
            }
        };
        self.impair(near, far, impairment);
    }
}
