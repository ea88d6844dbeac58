//! Scripts: faults in a chosen order, each with the result that must follow.
//!
//! A script starts with seven nodes under load, production's intervals, and a recent backup of
//! every disk. In partition 0, a1 leads, the other voters are a2, b1, b2 and the witness, and a3
//! and b3 are learners. The seed still determines the timing and the load, and every check of a
//! random run applies. When the script ends, all faults are healed and the cluster must return to
//! normal.
//!
//! `helpers` has the functions that scripts are written with.

mod admin;
mod chains;
mod corruptions;
mod degraded;
mod disks;
mod epochs;
mod gateways;
mod grants;
mod helpers;
mod interruptions;
mod learnt_commits;
mod log_cuts;
mod lost_state;
mod machines;
mod maintenance;
mod moves;
mod outages;
mod power_losses;
mod races;
mod recoveries;
mod rollbacks;
mod targeted_faults;

use crate::world::World;

#[derive(Debug)]
pub struct Script {
    pub name: &'static str,
    play: fn(&mut World),
}

impl Script {
    pub fn all() -> impl Iterator<Item = &'static Self> {
        [
            outages::SCRIPTS,
            power_losses::SCRIPTS,
            degraded::SCRIPTS,
            disks::SCRIPTS,
            rollbacks::SCRIPTS,
            races::SCRIPTS,
            learnt_commits::SCRIPTS,
            lost_state::SCRIPTS,
            epochs::SCRIPTS,
            chains::SCRIPTS,
            corruptions::SCRIPTS,
            targeted_faults::SCRIPTS,
            admin::SCRIPTS,
            gateways::SCRIPTS,
            grants::SCRIPTS,
            machines::SCRIPTS,
            moves::SCRIPTS,
            recoveries::SCRIPTS,
            log_cuts::SCRIPTS,
            interruptions::SCRIPTS,
            maintenance::SCRIPTS,
        ]
        .into_iter()
        .flatten()
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        Self::all().find(|script| script.name == name)
    }

    pub(crate) fn play(&self, world: &mut World) {
        world.prepare_for_script();
        (self.play)(world);
    }
}

/// Lists a module's scripts for the command line, and makes a test of each.
macro_rules! scripts {
    ($($name:ident),+ $(,)?) => {
        pub const SCRIPTS: &[$crate::Script] = &[$($crate::Script { name: stringify!($name), play: $name }),+];

        #[cfg(test)]
        mod tests {
            $(#[test]
            fn $name() {
                $crate::scripts::passes(stringify!($name));
            })+
        }
    };
}

use scripts;

#[cfg(test)]
fn passes(name: &str) {
    let (plan, mut summary) = (
        crate::Plan { script: Script::named(name), ..Default::default() },
        crate::Summary::default(),
    );
    let seeds = 0..2 + crate::cores().get() as u64 / 2;
    summary.soak(&plan, seeds, std::num::NonZeroUsize::MIN, |_, _| {});
    assert_eq!(summary.failed, 0, "{summary}");
}
