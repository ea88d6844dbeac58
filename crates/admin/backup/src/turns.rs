//! The order in which a backup asks the nodes.
//!
//! A silent node takes seconds to fail a request. So the nodes that have lately been responsive are
//! asked first, and the others only when those cannot help.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A node that takes this long to fail a request has gone silent.
const SILENT_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct Turns {
    /// For each node, whether it is responsive.
    responsive: Vec<bool>,
    /// The node that is asked first, if it is responsive.
    current: usize,
}

impl Turns {
    pub fn new(responsive: Vec<bool>, first: usize) -> Self {
        Self { responsive, current: first }
    }

    pub fn begin_at_random(&mut self) {
        self.current = rand::random_range(0..self.responsive.len());
    }

    /// Asks each node in turn until one succeeds, but only the responsive ones until `patience` has
    /// passed. The timeout is checked only after every node has been asked. A change of ledger ends
    /// it at once.
    pub fn try_each<T>(
        &mut self,
        patience: Duration,
        timeout: Duration,
        mut ask: impl FnMut(usize) -> Result<T>,
    ) -> Result<T> {
        let (started, count, mut errors) = (Instant::now(), self.responsive.len(), BTreeMap::new());
        loop {
            let asks_all = started.elapsed() >= patience || !self.responsive.contains(&true);
            let mut round: Vec<_> = (0..count).map(|step| (self.current + step) % count).collect();
            round.retain(|&node| asks_all || self.responsive[node]);
            round.sort_by_key(|&node| !self.responsive[node]);
            for node in round {
                let asked_at = Instant::now();
                match ask(node) {
                    Ok(answer) => {
                        (self.current, self.responsive[node]) = (node, true);
                        return Ok(answer);
                    }
                    Err(error) if error.is::<config::Error>() => return Err(error),
                    Err(error) => errors.insert(node, error.to_string()),
                };
                // A node that is cut off accepts the request for a cut, and cannot forward it. So one
                // that has come back must get its turn again, even if it could not help this time.
                self.responsive[node] = asked_at.elapsed() < SILENT_AFTER;
            }
            if asks_all && started.elapsed() >= timeout {
                bail!(errors.into_values().collect::<Vec<_>>().join("; "));
            }
            sleep(RETRY_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::ensure;

    use super::*;

    /// The nodes that are asked until the request with this number succeeds. Nodes 0 to 2 are silent.
    fn asked(patience: Duration, succeeds: usize) -> Vec<usize> {
        let mut turns = Turns::new([false, false, false, true, true, true].into(), 0);
        let mut asked = Vec::new();
        let ask = |node| {
            asked.push(node);
            ensure!(asked.len() == succeeds, "not yet");
            Ok(())
        };
        turns.try_each(patience, patience, ask).unwrap();
        asked
    }

    #[test]
    fn a_backup_does_not_wait_for_a_silent_site_while_the_other_is_reaching_the_cut() {
        assert_eq!(asked(Duration::MAX, 5), [3, 4, 5, 3, 4]);
    }

    #[test]
    fn the_nodes_that_seemed_silent_are_asked_before_a_backup_gives_up() {
        assert_eq!(asked(Duration::ZERO, 6), [3, 4, 5, 0, 1, 2]);
    }

    /// Nodes 0 and 1 served when the backup began, and have been cut off since. Node 2 has started.
    #[test]
    fn a_node_that_has_come_back_is_asked_for_the_next_cut() {
        let mut turns = Turns::new([true, true, false].into(), 0);
        let no_snapshot = |_| -> Result<()> { bail!("it has not reached the cut") };
        turns.try_each(Duration::ZERO, Duration::ZERO, no_snapshot).unwrap_err();
        turns.current = 2;
        assert_eq!(turns.try_each(Duration::MAX, Duration::MAX, Ok).unwrap(), 2);
    }
}
