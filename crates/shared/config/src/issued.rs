//! The directory `issued/`, in which an admin host keeps what it knows of certificates.
//!
//! | File | What it records |
//! |---|---|
//! | `SERIAL.pem` | A copy of a certificate that was issued here |
//! | `SERIAL.listed` | The holder and expiry of a certificate that a restored backup lists |
//! | `RANGE.revoked` | A revocation by name, which the holder's next certificate must come after |
//!
//! No file is secret or ever changes, so two hosts' directories are merged by copying.

use std::fs;
use std::path::PathBuf;

use service::Role;

use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::{Certificate, Cluster, DocumentVerifier, Error, Generations, Serial};

impl Cluster {
    /// The copy of the certificate with this serial number, if it was issued from this directory.
    pub fn issued_file(&self, serial: Serial) -> PathBuf {
        self.issued_dir().join(format!("{serial}.pem"))
    }

    /// This host's copy of a certificate that may sign backups, from `issued/` or `operator/`.
    pub fn operators_certificate(&self, serial: Serial) -> Option<DocumentVerifier> {
        let operators = fs::read_dir(self.directory().join("operator")).into_iter().flatten();
        let files = operators.flatten().map(|it| it.path()).chain([self.issued_file(serial)]);
        files
            .filter_map(|it| DocumentVerifier::load(&it).ok())
            .find(|it| it.certificate.serial == serial && it.certificate.has_role(Role::Backup))
    }

    /// Returns every certificate that this directory records, sorted by holder and then by expiry.
    pub fn issued(&self) -> Result<Vec<Certificate>, Error> {
        let mut issued = Vec::new();
        for (_, path) in self.records()? {
            match path.extension().and_then(|it| it.to_str()) {
                Some("pem") => issued.push(Certificate::load(&path)?),
                Some("listed") => {
                    let json = fs::read(&path).of_file("read", &path)?;
                    issued.push(serde_json::from_slice(&json).of_file("read", &path)?);
                }
                _ => {}
            }
        }
        Ok(Certificate::sorted(issued))
    }

    /// The holders' generations, as this directory and these further ranges show them.
    pub fn generations(
        &self,
        ranges: impl IntoIterator<Item = Serial>,
    ) -> Result<Generations, Error> {
        let recorded = self.records()?.into_iter().map(|(serial, _)| serial);
        Ok(Generations::new(self.id, recorded.chain(ranges)))
    }

    /// Records the ranges among these revoked numbers.
    pub fn record_ranges(&self, revoked: impl IntoIterator<Item = Serial>) -> Result<(), Error> {
        let ranges = revoked.into_iter().filter(|it| it.is_range());
        let files = ranges.map(|it| self.issued_file(it).with_extension("revoked"));
        files.filter(|it| !it.exists()).try_for_each(|it| replace(&it, "", PUBLIC))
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
