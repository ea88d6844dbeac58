//! What a disaster recovery, a backup and a verification do with a random run.

use meridian_ledger::{
    ArchiveOffset, BackupCut, Command, CutTag, Epoch, Legs, Mirror, Rebuild, VerifyImage,
};
use rand::Rng;

use super::{Cluster, EpochEnd, Node, REPLICAS};
use crate::proofs::{encode, prove};
use crate::replica::{Replica, reload};

impl Cluster {
    /// Has the last epochs executed again. One log loses some of their commands, as if a deposed
    /// leader's entries had survived. The others keep requests that were prepared in the lost history.
    pub(super) fn recover(&mut self) {
        let stable = Epoch(self.stable().0.saturating_sub(self.rng.random_range(0..20)));
        let odd = self.rng.random_range(0..self.groups.len());
        for (id, group) in self.placement.all().zip(&mut self.groups) {
            for entry in group.log.iter_mut().filter(|entry| entry.epoch > stable) {
                entry.receipts.retain(|receipt| receipt.epoch <= stable);
                if id.index() == odd {
                    entry.commands.retain(|_| self.rng.random_ratio(2, 3));
                }
            }
            group.commands.clear();
            group.history.truncate(stable.0 as usize + 1);
            let empty = |_| Node::empty(id, self.placement, self.dedup_window);
            group.nodes = (0..REPLICAS).map(empty).collect();
        }
        self.echoes.clear();
        self.drain();
    }

    pub(super) fn verify(&self) {
        let mut legs = Legs::default();
        for replica in self.groups.iter().map(|group| &group.nodes[0].replica) {
            let image = VerifyImage { id: Default::default(), image: replica.partition().image() };
            let evidence = prove(image, &archive_below(replica, replica.archived)).unwrap();
            assert_eq!(evidence.discrepancies, []);
            legs.merge(&evidence.legs);
        }
        assert!(legs.add_up(), "{legs:?}");
    }

    /// The latest backup cut must give the accounts as they were at its epoch.
    pub(super) fn check_backups(&mut self) {
        for group in &mut self.groups {
            let replica = &mut group.nodes[0].replica;
            let Some(cut) = replica.executor.partition_mut().take_backup_cut() else { continue };
            let mut rebuild = Rebuild::new(BackupCut::from_bytes(&cut.to_bytes()).unwrap());
            rebuild.read(&archive_below(replica, cut.archive_end())).unwrap();
            let restored = EpochEnd::take(&mut Replica::new(rebuild.finish().unwrap()));
            assert_eq!(restored.accounts, group.history[cut.epoch().0 as usize].accounts);
            if restored.accounts.iter().any(|&(_, held)| held > 0) {
                self.seen.insert("restored hold".into());
            }
        }
    }

    /// A standby must find nothing wrong with the run, and derive the holds by itself.
    pub(super) fn check_standby(&mut self) {
        self.append(0, self.latest().next(), 0);
        self.groups[0].log.last_mut().unwrap().commands.push(Command::StandbyCut(CutTag(0)));
        self.drain();
        let mut mirrors = Vec::new();
        for group in &mut self.groups {
            let replica = &mut group.nodes[0].replica;
            let cut = replica.executor.partition_mut().take_standby_cut().unwrap().state;
            let mut mirror = Mirror::new(cut.partition(), self.placement);
            mirror.read(&archive_below(replica, cut.archive_end())).unwrap();
            mirror.reach(cut).unwrap();
            mirrors.push(mirror);
        }
        Mirror::check_together(&mirrors).unwrap();
        for (image, group) in Mirror::images(&mut mirrors).unwrap().into_iter().zip(&self.groups) {
            let mut promoted = Replica::new(reload(image.complete()));
            let epoch = promoted.partition().epoch().0 as usize;
            assert_eq!(EpochEnd::take(&mut promoted).accounts, group.history[epoch].accounts);
        }
    }
}

fn archive_below(replica: &Replica, end: ArchiveOffset) -> Vec<u8> {
    let records = replica.archive.iter().take_while(|(at, _)| *at < end);
    encode(&Vec::from_iter(records.map(|&(_, record)| record)))
}
