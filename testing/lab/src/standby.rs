//! A lab's standby, which is a lab of its own in the directory `standby`.
//!
//! Its site a follows the ledger through the ledger's relay, where the whole far region counts as the one
//! machine `Machine::STANDBY`. Its other machines start when it is promoted. From then on it is an ordinary lab.

use std::time::Duration;

use anyhow::{Result, ensure};
use backup::standby::position_in;
use config::Stamp;

use crate::control::{CLUSTER_FILE, wait_until};
use crate::ports::Ports;
use crate::setup::node_plans;
use crate::state::State;
use crate::{Lab, Roster, Target};

const DIRECTORY: &str = "standby";
/// The one-way delay between the regions.
pub(crate) const FAR_DELAY: Duration = Duration::from_millis(20);
/// The machines of the standby that follow the ledger.
const FOLLOWERS: Target = Target::SiteA;
const FILLED_WITHIN: Duration = Duration::from_secs(600);

impl Lab {
    pub fn has_standby(&self) -> bool {
        State::exists(&self.directory.join(DIRECTORY))
    }

    pub fn standby(&self) -> Result<Self> {
        ensure!(
            self.has_standby(),
            "this lab has no standby; `meridian lab up --standby` gives it one"
        );
        Ok(Self { directory: self.directory.join(DIRECTORY), ..self.clone() })
    }

    /// Does this to the standby's followers, if that is the target.
    pub(crate) fn on_standby(
        &self,
        target: Target,
        act: fn(&Self, Target) -> Result<()>,
    ) -> Option<Result<()>> {
        (target == Target::STANDBY).then(|| act(&self.standby()?, FOLLOWERS))
    }

    /// Creates the standby's files, unless the lab has them. Starts nothing.
    pub(crate) fn create_standby(&self) -> Result<()> {
        let directory = self.directory.join(DIRECTORY);
        if !self.has_standby() {
            let ledger_ports = Some(State::load(&self.directory)?.ports);
            let state = State { ledger_ports, ..State::new(Roster::USUAL, Ports::find_free()?) };
            // An interrupted attempt has left files that name other ports.
            crate::disks::remove(&directory)?;
            let at_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            let stamp = Stamp { at_ms, by: Default::default() };
            self.cluster()?.create_standby(
                &directory.join(CLUSTER_FILE),
                node_plans(&state),
                stamp,
            )?;
            state.save(&directory)?;
        }
        Ok(())
    }

    /// The standby, unless the lab has none, or that has been promoted or follows an earlier ledger.
    pub fn following_standby(&self) -> Result<Option<Self>> {
        let Ok(standby) = self.standby() else { return Ok(None) };
        let follows = standby.cluster()?.follows.map(|follows| follows.ledger.id);
        Ok((follows == Some(self.cluster()?.id)).then_some(standby))
    }

    /// A ledger that starts again waits for its standby's word, so they start together.
    pub(crate) fn start_any_standby(&self) -> Result<()> {
        let Some(standby) = self.following_standby()? else { return Ok(()) };
        standby.resume(FOLLOWERS).and_then(|()| standby.start(FOLLOWERS))
    }

    /// Returns once each follower has a cut from after this call, or has stopped following.
    pub fn await_standby(&self) -> Result<()> {
        let Some(standby) = self.following_standby()? else { return Ok(()) };
        let (cluster, now_ms) =
            (standby.cluster()?, std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        for machine in standby.roster()?.of(FOLLOWERS) {
            let (data, mut found) = (&cluster.node(&machine.name())?.data, Ok(()));
            let is_over = wait_until(FILLED_WITHIN, || {
                let position =
                    standby.ensure_running(Target::One(machine)).and_then(|()| position_in(data));
                match position {
                    Ok((position, halt)) => {
                        halt.is_some() || position.is_some_and(|it| it.time.0 >= now_ms)
                    }
                    Err(error) => {
                        found = Err(error);
                        true
                    }
                }
            });
            found?;
            ensure!(
                is_over,
                "{machine} of the standby has no recent cut; see {}",
                standby.log_file(&machine.name()).display()
            );
        }
        Ok(())
    }
}
