//! One run, from its seed to its outcome.

use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use replication::simulation::Rule;

use crate::clock::ms;
use crate::coverage::Coverage;
use crate::failure::{Failure, Kind};
use crate::nodes::{ALL, Nodes};
use crate::rng::{Purpose, SimRng};
use crate::schedule::{OperatorTasks, random_faults};
use crate::scripts::Script;
use crate::setup::Setup;
use crate::trace::{Detail, Trace, say};
use crate::world::World;

/// Everything that determines a run, apart from its seed.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The script to follow. Without one, the cluster and its faults are random. Every fifth seed
    /// then has disaster recoveries, half of the seeds are certain to have backups, and a third are
    /// certain to have changes of machines. A seventh begin with the first rules, and switch. About a
    /// quarter have object stores, and in as many the witness has little or no room for entries. A third have a
    /// follower of a live feed.
    pub script: Option<&'static Script>,
    /// A safety rule to switch off, in order to see the checks fail without it.
    pub removed: Option<Rule>,
    /// Whether to switch the wide quorums off as well, which can hide the absence of another rule.
    pub bare_majorities: bool,
    /// Whether a lone site commits without the witness, which can hide that too. The witness then keeps no entries.
    pub unwitnessed: bool,
    /// Whether a script that asks for bare majorities, or for commits without the witness, gets every rule all the same. If it then waits or misses its
    /// situation, the run goes on to the final checks.
    pub wide_quorums: bool,
    /// How many machines each site has, for clusters larger than the seed would draw.
    pub machines: Option<u32>,
    /// Whether the roles are placed as in production. Otherwise they rotate from partition to
    /// partition in a script, and in half of the random runs.
    pub production_roles: bool,
    /// Whether every random run has clients who make payments. Otherwise about a third have.
    pub payments: bool,
    /// A folder for a sample of each run. The ledger then stays at the oldest version that this release serves.
    pub samples: Option<&'static std::path::Path>,
    /// Whether an operator caps the members of a random run, and stops their debits. It then has payments too.
    pub caps: bool,
}

#[derive(Debug, Eq, PartialEq)]
pub struct Outcome {
    pub failure: Option<Failure>,
    pub simulated: Duration,
    pub coverage: Coverage,
    pub trace: Vec<String>,
}

impl Plan {
    /// Runs one seed. The level of `detail` does not affect what happens in the run.
    pub fn run(&self, seed: u64, detail: Detail) -> Outcome {
        let (mut trace, _logging) = Trace::begin(detail);
        let mut rng = SimRng::new(seed, Purpose::Setup);
        let mut setup =
            if self.script.is_some() { Setup::standard(&mut rng) } else { Setup::random(&mut rng) };
        if let Some(machines) = self.machines.or(self.script.and_then(Script::machines)) {
            setup = setup.enlarged(machines, &mut rng);
        }
        if self.script.is_some_and(Script::needs_two_partitions) {
            setup.placement.partitions = 2.try_into().expect("not zero");
        }
        setup.rotates_roles &=
            !self.production_roles && !self.script.is_some_and(Script::needs_production_roles);
        if self.script.is_some_and(Script::needs_a_long_dedup_window) {
            setup.tuning.dedup_window = ledger::Partition::DEDUP_WINDOW;
        }
        setup.tuning.replication.removed = self.removed;
        setup.tuning.replication.bare_majorities = self.bare_majorities
            || !self.wide_quorums && self.script.is_some_and(Script::needs_bare_majorities);
        if self.unwitnessed {
            setup.tuning.replication.witness_bytes_max = 0;
        }
        setup.tuning.replication.unwitnessed_commits = self.unwitnessed
            || !self.wide_quorums && self.script.is_some_and(Script::needs_unwitnessed_commits);
        let mut world = World::new(setup, seed, &mut trace);
        if self.samples.is_some() {
            world.trace.messages = Some(Default::default());
            world.run_an_earlier_release(ledger::Rules::OLDEST_SERVED);
        }
        say!(world, Events, "{:?}", world.setup);
        let result = panic::catch_unwind(AssertUnwindSafe(|| {
            match self.script {
                Some(script) if self.wide_quorums => script.play_as_far_as_possible(&mut world),
                Some(script) => script.play(&mut world),
                None => {
                    if world.rng.percent(50) {
                        world.clients.workload.add_operator(world.streams.of(Purpose::Accounts));
                    }
                    if seed % 7 == 3 {
                        world.run_an_earlier_release(ledger::Rules::V1);
                    }
                    let tuning = &mut world.setup.tuning.replication;
                    tuning.hand_over_after =
                        [ms(50), ms(300), tuning.hand_over_after][(seed % 19 % 3) as usize];
                    tuning.witness_bytes_max = match seed % 17 {
                        0 | 1 => 0,
                        2..5 => crate::disk_troubles::SMALL_WITNESS_BYTES,
                        _ => tuning.witness_bytes_max,
                    };
                    tuning.defers_history = seed % 29 < 12;
                    let hosts = world.streams.of(Purpose::Hosts);
                    let some = Nodes(hosts.nonce());
                    world.setup.irreversible = hosts.pick(&[Nodes::default(), some, ALL]);
                    if seed % 13 < 3 {
                        world.add_object_stores();
                    }
                    world.begin();
                    world.upgrade();
                    if self.payments || self.caps || seed % 11 < 4 {
                        world.begin_payments();
                        world.clients.payments.iter_mut().for_each(|it| it.mixes_payers = true);
                    }
                    if self.caps {
                        world.begin_caps();
                    }
                    if seed % 23 < 8 {
                        world.follow_any_feed_live();
                    }
                    let tasks = OperatorTasks {
                        recoveries: seed % 5 == 4,
                        cuts: seed % 4 >= 2,
                        changes: seed % 3 == 2,
                    };
                    random_faults(&mut world, tasks);
                }
            }
            world.end();
            if let Some(folder) = self.samples {
                let name = self.script.map_or("random", |script| script.name);
                world.write_sample(&folder.join(format!("{name}-{seed}")));
            }
        }));
        let simulated = world.now;
        let breach = world.first_breach().map(|message| Failure {
            kind: Kind::Breach,
            message,
            is_of_script: false,
        });
        let failure = match result.err().map(Failure::from_unwind) {
            Some(failure) if self.wide_quorums && failure.kind == Kind::Stuck => {
                breach.or(Some(failure))
            }
            Some(failure) if failure.kind != Kind::SetupFailed => Some(failure),
            failure => breach.or(failure),
        };
        Outcome { failure, simulated, coverage: trace.coverage, trace: trace.lines }
    }

    /// Returns the command that reproduces the run with this seed.
    pub fn replay_command(&self, seed: u64) -> String {
        let script = self.script.iter().map(|script| format!(" --script {}", script.name));
        let removed = self.removed.iter().map(|rule| format!(" --without {}", rule_name(*rule)));
        let machines = self.machines.iter().map(|machines| format!(" --machines {machines}"));
        let roles = if self.production_roles { " --production-roles" } else { "" };
        let payments = if self.payments { " --payments" } else { "" };
        let caps = if self.caps { " --caps" } else { "" };
        let bare = if self.bare_majorities { " --bare-majorities" } else { "" };
        let unwitnessed = if self.unwitnessed { " --unwitnessed" } else { "" };
        let wide = if self.wide_quorums { " --wide-quorums" } else { "" };
        format!(
            "meridian-sim --seed {seed}{}{bare}{unwitnessed}{wide}{roles}{payments}{caps}",
            script.chain(removed).chain(machines).collect::<String>()
        )
    }
}

/// A rule's name on the command line.
pub fn rule_name(rule: Rule) -> String {
    heck::ToSnakeCase::to_snake_case(format!("{rule:?}").as_str())
}
