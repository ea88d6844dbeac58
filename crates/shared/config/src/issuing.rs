//! Issues certificates to a cluster's members, operators and nodes, and keeps a copy of each in
//! `issued/`.
//!
//! A holder's files contain its newest certificate. Its earlier certificates stay valid until they
//! are revoked, so that it can switch when it is ready. The copies in `issued/` list those that
//! were issued here. Another admin host may have issued more, which only a range of serial numbers revokes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use model::{MemberId, OperatorName};
use serde::{Deserialize, Serialize};
use service::Roles;
use time::OffsetDateTime;

use crate::authority::{Authority, EXPIRY_LEAD_DAYS, Issued, NODE_DAYS};
use crate::error::OfFile;
use crate::files::{PUBLIC, SECRET, replace, replace_unsynced};
use crate::node::check_layout;
use crate::{
    Certificate, Cluster, Credentials, EXPIRY_NOTICE, Error, Identity, NodePlan, Serial, Site,
};

/// The record, in `issued/`, that a new machine has been given its first certificate. A command that
/// is run again finds it, and so does not revoke a certificate that the machine may have installed.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Arrival {
    /// The `since` of the machine that it replaced, or `None` if it was added.
    pub replaced: Option<u64>,
    /// The certificates that earlier machines had under its name, and their range.
    pub predecessors: Vec<Serial>,
}

impl Cluster {
    /// Gives a certificate to each of `members` that has none, and saves the cluster file.
    pub fn issue_members(
        &mut self,
        members: impl IntoIterator<Item = MemberId>,
    ) -> Result<(), Error> {
        let without_certificate =
            members.into_iter().filter(|member| !self.members.contains_key(member));
        self.issue(&without_certificate.map(Identity::Member).collect(), None)
    }

    /// Puts a new key and certificate in each holder's files, and saves the cluster file. Without
    /// `days`, each lasts as long as is usual for its kind of holder. An operator gets every role.
    pub fn issue(&mut self, holders: &BTreeSet<Identity>, days: Option<u16>) -> Result<(), Error> {
        let authority = Authority::load(self)?;
        for holder in holders {
            let files = self.issue_by(&authority, holder, days)?;
            if let Identity::Member(member) = holder {
                self.members.insert(*member, files);
            }
        }
        self.save()
    }

    /// Likewise for an operator with these roles.
    pub fn issue_to_operator(
        &self,
        name: OperatorName,
        roles: Roles,
        days: Option<u16>,
    ) -> Result<Credentials, Error> {
        let mut authority = Authority::load(self)?;
        authority.roles = roles;
        self.issue_by(&authority, &Identity::Operator(name), days)
    }

    /// Signs a member's or an operator's own certificate signing request, so that no one else ever holds
    /// its private key, and saves the cluster file.
    pub fn sign_request(
        &mut self,
        holder: &Identity,
        roles: Roles,
        request: &Path,
        days: Option<u16>,
    ) -> Result<Credentials, Error> {
        let mut authority = Authority::load(self)?;
        authority.roles = roles;
        let (serial, cert) = authority.sign_request(holder, request, days)?;
        let files = self.files_of(holder)?;
        self.record_issued(serial, &cert)?;
        replace_unsynced(&files.cert, &cert, PUBLIC)?;
        if let Identity::Member(member) = *holder {
            self.members.insert(member, files.clone());
        }
        self.save().map(|()| files)
    }

    /// Checks that this machine could be added, replacing any machine with the same name, and that
    /// the certificate authority's key is here to issue its certificate.
    pub fn check_new_machine(&self, plan: &NodePlan) -> Result<(), Error> {
        let mut next = self.clone();
        next.nodes.retain(|node| node.name != plan.name);
        next.nodes.push(plan.clone().lay_out(&self.file));
        check_layout(&next.nodes, next.partitions).and_then(|()| Authority::load(self).map(drop))
    }

    /// Issues a new machine's first certificate, saves the cluster file, and records the arrival. The
    /// certificate comes after the range among the arrival's predecessors.
    pub fn issue_to_new_machine(&mut self, name: &str, arrival: Arrival) -> Result<Arrival, Error> {
        self.record_ranges(arrival.predecessors.iter().copied())?;
        let holder = Identity::Node(name.to_owned());
        let days = self.days_to_expire_first(&holder, Duration::ZERO);
        self.issue(&[holder].into(), days)?;
        let node = self.node(name)?;
        // Once the record exists, the certificate is not issued again.
        for path in [&node.key, &node.cert].into_iter().flat_map(|it| it.ancestors().take(2)) {
            File::open(path).and_then(|it| it.sync_all()).of_file("sync", path)?;
        }
        let text = serde_json::to_string(&arrival).expect("it is plain data");
        replace(&self.arrival_file(name)?, &text, PUBLIC).map(|()| arrival)
    }

    /// Returns the record of the machine that has this name in the cluster file, if there is one.
    pub fn arrival_of(&self, name: &str) -> Result<Option<Arrival>, Error> {
        let path = self.arrival_file(name)?;
        let read = || {
            let text = fs::read_to_string(&path).of_file("read", &path)?;
            serde_json::from_str(&text).of_file("read", &path)
        };
        path.try_exists().of_file("read", &path)?.then(read).transpose()
    }

    /// Whether there is a record that may be of this machine, in any ledger.
    pub fn has_any_arrival_of(&self, name: &str) -> Result<bool, Error> {
        let (directory, start) =
            (self.issued_dir(), format!("{name}.since-{}.", self.node(name)?.since));
        if !directory.try_exists().of_file("list", &directory)? {
            return Ok(false);
        }
        let files = fs::read_dir(&directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let files = files.of_file("list", &directory)?;
        Ok(files.iter().any(|it| it.file_name().to_string_lossy().starts_with(&start)))
    }

    /// The record's name has the ledger's ID, because a restore numbers the topologies from 0 again. An
    /// earlier ledger's record would make a new replacement pass for a finished one.
    pub fn arrival_file(&self, name: &str) -> Result<PathBuf, Error> {
        let (since, ledger) = (self.node(name)?.since, self.id);
        Ok(self.issued_dir().join(format!("{name}.since-{since}.of-{ledger}.json")))
    }

    /// Gives the witness's name to a new machine in this file alone, issues its certificate, and
    /// saves the file. The cluster learns of the change from the next disaster recovery.
    ///
    /// `since` must be one that no witness has had. The file's `topology_version` stays as it is,
    /// because a higher one would hide from the recovery that the file has missed other changes.
    pub fn replace_witness_offline(&mut self, plan: NodePlan, since: u64) -> Result<(), Error> {
        if self.node(&plan.name)?.site != Site::Witness {
            let why = format!("{} is not the witness; replace it after the recovery", plan.name);
            return Err(Error::Layout(why));
        }
        self.check_new_machine(&plan)?;
        Self { file: self.file_of_earlier_topology(self.latest_version()), ..self.clone() }
            .save()?;
        let NodePlan { name, api, peer, .. } = plan;
        let witness = self.nodes.iter_mut().find(|node| node.name == name).expect("it was found");
        (witness.since, witness.api, witness.peer) = (since, api, peer);
        // No node need be running to say how often the witness's certificate has been rotated.
        let mut authority = Authority::load(self)?;
        authority.generations.skip_to_end_of_ledger();
        self.issue_by(&authority, &Identity::Node(name), None)?;
        self.save()
    }

    /// Where [`Self::replace_witness_offline`] keeps this file as it was.
    pub fn file_of_earlier_topology(&self, version: u64) -> PathBuf {
        self.file.with_extension(format!("version-{version}.json"))
    }

    /// The copy is synced, because a certificate that has been handed over could not be found without it.
    /// So is the name of its directory, which may be new.
    fn record_issued(&self, serial: Serial, cert: &str) -> Result<(), Error> {
        replace(&self.issued_file(serial), cert, PUBLIC)?;
        File::open(self.directory()).and_then(|it| it.sync_all()).of_file("sync", self.directory())
    }

    /// The lifetime of the one certificate that must expire before most others, unless this is another's. If
    /// those end within `due`, they are about to be renewed, or have been on another host.
    fn days_to_expire_first(&self, holder: &Identity, due: Duration) -> Option<u16> {
        // With three machines in a site, this one is a learner in the site that does not lead.
        let spare = self.nodes.iter().rfind(|it| it.site == Site::B);
        let spare = spare.filter(|it| *holder == Identity::Node(it.name.clone()))?;
        let others = self.nodes.iter().filter(|it| it.name != spare.name);
        let others = others.filter_map(|it| Certificate::load(&it.cert).ok());
        let mut left = Vec::from_iter(others.map(|it| it.expires - OffsetDateTime::now_utc()));
        left.sort();
        let usual = left.get(left.len() / 2).filter(|&&it| it > due);
        let days = usual.and_then(|it| u16::try_from((it.whole_hours() + 12) / 24).ok());
        let days = days.filter(|it| (EXPIRY_LEAD_DAYS + 1..NODE_DAYS).contains(it));
        Some(days.unwrap_or(NODE_DAYS) - EXPIRY_LEAD_DAYS)
    }

    pub(crate) fn issue_by(
        &self,
        authority: &Authority,
        to: &Identity,
        days: Option<u16>,
    ) -> Result<Credentials, Error> {
        let hosts = if let Identity::Node(name) = to {
            self.node(name)?.certified_names()
        } else {
            Vec::new()
        };
        // This node's warning begins before the others', and the rotation that it asks for must renew it.
        let due = EXPIRY_NOTICE + Duration::from_hours(24 * u64::from(EXPIRY_LEAD_DAYS + 1));
        let days = days.or_else(|| self.days_to_expire_first(to, due));
        let (serial, Issued { cert, key }) = authority.issue(to, hosts, days)?;
        let files = self.files_of(to)?;
        self.record_issued(serial, &cert)?;
        replace_unsynced(&files.key, &key, SECRET)?;
        replace_unsynced(&files.cert, &cert, PUBLIC)?;
        Ok(files)
    }

    pub fn has_issued_to(&self, holder: &Identity) -> bool {
        match holder {
            Identity::Member(member) => self.members.contains_key(member),
            Identity::Operator(name) => self.files_of_operator(*name).cert.exists(),
            Identity::Node(name) => self.node(name).is_ok(),
        }
    }

    /// Returns the paths of a holder's newest certificate and key, whether or not they exist.
    pub fn files_of(&self, holder: &Identity) -> Result<Credentials, Error> {
        Ok(match holder {
            Identity::Member(member) => self.members.get(member).cloned().unwrap_or_else(|| {
                Credentials::named(&self.directory().join("members"), &member.to_string())
            }),
            Identity::Operator(name) => self.files_of_operator(*name),
            Identity::Node(name) => self.node(name)?.credentials(),
        })
    }

    /// Selects the operator whose certificate is used. This does not change the cluster file.
    pub fn acting_as(self, name: OperatorName) -> Self {
        Self { acting_operator: Some(self.files_of_operator(name)), ..self }
    }

    fn files_of_operator(&self, name: OperatorName) -> Credentials {
        if name == OperatorName::default() {
            return self.operator.clone();
        }
        Credentials::named(&self.directory().join("operator"), &name.to_string())
    }
}
