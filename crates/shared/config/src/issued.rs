//! The directory `issued/`, in which an admin host keeps what it knows of certificates.
//!
//! | File | What it records |
//! |---|---|
//! | `SERIAL.pem` | A copy of a certificate that was issued here |
//! | `SERIAL.listed` | The holder and expiry of a certificate that a restored backup lists |
//! | `RANGE.revoked` | A revocation by name, which the holder's next certificate must come after |
//! | `SERIAL.revoked` | The revocation of one certificate. A restore or a recovery repeats both kinds |
//!
//! No file is secret or ever changes, so two hosts' directories are merged by copying.

use std::fs;
use std::path::{Path, PathBuf};

use service::Role;

use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::{Certificate, Cluster, DocumentVerifier, Error, Generations, Identity, Serial};

const REVOKED: &str = "revoked";

fn is_revocation(record: &Path) -> bool {
    record.extension() == Some(REVOKED.as_ref())
}

impl Cluster {
    /// The copy of the certificate with this serial number, if it was issued from this directory.
    pub fn issued_file(&self, serial: Serial) -> PathBuf {
        self.issued_dir().join(format!("{serial}.pem"))
    }

    /// This host's copy of a certificate that may sign backups, from `issued/` or `operator/`.
    pub fn operators_certificate(&self, serial: Serial) -> Option<DocumentVerifier> {
        self.operators_certificates()
            .find(|it| it.certificate.serial == serial && it.certificate.has_role(Role::Backup))
    }

    /// Every operator's certificate of which this host has a copy, in `operator/` or `issued/`.
    pub fn operators_certificates(&self) -> impl Iterator<Item = DocumentVerifier> + use<> {
        let folders = [self.directory().join("operator"), self.issued_dir()];
        let files = folders.into_iter().flat_map(fs::read_dir).flatten().flatten();
        files
            .filter_map(|it| DocumentVerifier::load(&it.path()).ok())
            .filter(|it| matches!(it.certificate.identity, Identity::Operator(_)))
    }

    /// Returns every certificate that this directory records, sorted by holder and then by expiry.
    pub fn issued(&self) -> Result<Vec<Certificate>, Error> {
        Ok(Certificate::sorted(self.issued_each()?.into_iter().collect::<Result<Vec<_>, _>>()?))
    }

    /// The same in any order, with an error in the place of each file that cannot be read.
    pub fn issued_each(&self) -> Result<Vec<Result<Certificate, Error>>, Error> {
        let listed = |path: &Path| {
            serde_json::from_slice(&fs::read(path).of_file("read", path)?).of_file("read", path)
        };
        let read = |(_, path): (_, PathBuf)| match path.extension()?.to_str()? {
            "pem" => Some(Certificate::load(&path)),
            "listed" => Some(listed(&path)),
            _ => None,
        };
        Ok(self.records()?.into_iter().filter_map(read).collect())
    }

    /// The holders' generations, as this directory and these further ranges show them.
    pub fn generations(
        &self,
        ranges: impl IntoIterator<Item = Serial>,
    ) -> Result<Generations, Error> {
        // Any number can be revoked, also one that no certificate has.
        let is_real =
            |(serial, path): &(Serial, PathBuf)| serial.is_range() || !is_revocation(path);
        let recorded = self.records()?.into_iter().filter(is_real).map(|(serial, _)| serial);
        Ok(Generations::new(self.id, recorded.chain(ranges)))
    }

    /// Records the ranges among these revoked numbers.
    pub fn record_ranges(&self, revoked: impl IntoIterator<Item = Serial>) -> Result<(), Error> {
        self.record_revocations(revoked.into_iter().filter(|it| it.is_range()))
    }

    /// Each record holds the time at which it was made, in Unix milliseconds. Those of earlier releases are empty.
    pub fn record_revocations(
        &self,
        revoked: impl IntoIterator<Item = Serial>,
    ) -> Result<(), Error> {
        let files = revoked.into_iter().map(|it| self.issued_file(it).with_extension(REVOKED));
        let now = std::time::UNIX_EPOCH.elapsed().map(|it| it.as_millis().to_string());
        let now = now.unwrap_or_default();
        files.filter(|it| !it.exists()).try_for_each(|it| replace(&it, &now, PUBLIC))
    }

    /// Adds the recorded revocations that a backup's policy lacks. A caller's revocation by name keeps the time of
    /// its record, by which [`crate::Policy::has_missed_by_name`] judges.
    pub fn repeat_revocations(
        &self,
        policy: &mut crate::Policy,
        stamp: crate::Stamp,
    ) -> Result<(), Error> {
        for serial in self.recorded_revocations()? {
            let record = fs::read_to_string(self.issued_file(serial).with_extension(REVOKED));
            let recorded = record.ok().filter(|_| serial.is_range_of_caller());
            let at_ms = recorded.and_then(|it| it.parse().ok()).unwrap_or(stamp.at_ms);
            policy.revoked.entry(serial).or_insert(crate::Stamp { at_ms, ..stamp });
        }
        Ok(())
    }

    /// The certificates and ranges that this host knows to be revoked.
    pub fn recorded_revocations(&self) -> Result<Vec<Serial>, Error> {
        let revoked = self.records()?.into_iter().filter(|(_, path)| is_revocation(path));
        Ok(revoked.map(|(serial, _)| serial).collect())
    }

    /// Records certificates that were issued elsewhere.
    pub fn record_listed(&self, certificates: &[Certificate]) -> Result<(), Error> {
        for certificate in certificates.iter().filter(|it| !self.issued_file(it.serial).exists()) {
            let json = serde_json::to_string(certificate).expect("it is plain data");
            replace(&self.issued_file(certificate.serial).with_extension("listed"), &json, PUBLIC)?;
        }
        Ok(())
    }

    pub fn issued_dir(&self) -> PathBuf {
        self.directory().join("issued")
    }

    /// The files that are named for a serial number or a range. There are none if `issued/` is missing.
    pub(crate) fn records(&self) -> Result<Vec<(Serial, PathBuf)>, Error> {
        const ACTION: &str = "list the issued certificates in";
        let (directory, mut records) = (self.issued_dir(), Vec::new());
        if !directory.try_exists().of_file(ACTION, &directory)? {
            return Ok(records);
        }
        for entry in fs::read_dir(&directory).of_file(ACTION, &directory)? {
            let path = entry.of_file(ACTION, &directory)?.path();
            let serial = path.file_stem().and_then(|it| it.to_str()?.parse().ok());
            records.extend(serial.map(|serial| (serial, path)));
        }
        Ok(records)
    }
}
