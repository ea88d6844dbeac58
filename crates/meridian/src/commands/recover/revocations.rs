//! The revocations that a recovery repeats, because the survivors may have missed them.

use anyhow::{Result, bail};
use config::{Cluster, Policy, Serial};
use recovery::Folders;

pub struct Revocations(Vec<Serial>);

impl Revocations {
    /// Those in this host's `issued/`, and those in the object stores' copy of the policy.
    ///
    /// A range of every node is left out. If it is from the restore or the promotion that began this ledger, the
    /// nodes have had it from their first start. Any other came with a copy of a standby's `issued/`, and would
    /// revoke all the survivors.
    pub fn known_to(cluster: &Cluster, stored: &Policy) -> Result<Self> {
        let mut recorded = cluster.recorded_revocations()?;
        recorded.retain(|serial| !serial.is_range_of_every_node());
        recorded.extend(stored.revoked.keys());
        Ok(Self(recorded))
    }

    pub fn for_plan<All: FromIterator<String>>(&self) -> All {
        self.0.iter().map(Serial::to_string).collect()
    }

    /// Fails if one of them covers a survivor's certificate. That machine would be converted for good, and the
    /// others would then refuse it.
    pub fn ensure_spare(
        &self,
        cluster: &Cluster,
        folders: &Folders,
        lost: &[String],
    ) -> Result<()> {
        for (name, folder) in folders.iter().filter(|(name, _)| !lost.contains(name)) {
            let Some(certificate) = &folder.certificate else { continue };
            let certificate: Serial = certificate.parse().map_err(anyhow::Error::msg)?;
            if let Some(revoked) = self.0.iter().find(|it| it.covers(certificate)) {
                bail!(
                    "the certificate of {name} is revoked, so that machine could not serve the new ledger. Install \
                     a new one from `meridian certs rotate --node {name}`, or name the machine as lost. If {} \
                     was copied from a standby's admin host, delete it instead",
                    cluster.issued_file(*revoked).with_extension("revoked").display()
                );
            }
        }
        Ok(())
    }
}
