//! Whether a promoted standby would accept the certificates that it has been given.
//!
//! They lie unused for months, while the ledger's rotations revoke some and replace their root. In a disaster the
//! authority's key is offline, so this must be found out before.

use std::time::SystemTime;

use anyhow::Result;
use config::{Certificate, Policy, RootName};
use service::Caller;

use super::Machines;

impl Machines<'_> {
    /// One sentence for each holder that the promoted ledger would shut out, with what to do about it.
    pub fn lockouts(&self) -> Result<Vec<String>> {
        let mut policy = self.policy();
        let stamp = config::Stamp { at_ms: 0, by: Default::default() };
        self.cluster.repeat_revocations(&mut policy, stamp)?;
        let own_roots = self.cluster.roots()?.names();
        let machines = self.found.iter().map(|(name, found)| (name.as_str(), &found.roots[..]));
        let verifiers = Vec::from_iter(machines.chain([("this host", &own_roots[..])]));

        let files = self.cluster.credentials(Caller::Operator)?;
        let operator = match Certificate::load(&files.cert) {
            Ok(_) if !files.key.try_exists()? => {
                Some(format!("has no key in {}", files.key.display()))
            }
            Ok(certificate) => flaw(&certificate, &policy, &verifiers),
            Err(error) => Some(format!("cannot be read: {error}")),
        };
        let operator = operator.map(|flaw| {
            format!(
                "this host's operator certificate {flaw}. After a promotion nobody can pay until an operator confirms \
                 the blocks, so copy an operator's current two files to {}, and bring ca.pem up to date",
                files.cert.parent().unwrap_or(&files.cert).display()
            )
        });
        let nodes = self.found.iter().filter_map(|(name, found)| {
let flaw = match found.certificate.as_ref()? {
 Ok(certificate) => flaw(certificate, &policy, &verifiers)?,
 Err(error) => format!("cannot be read ({error})"),
 };
            Some(format!(
                "the certificate of {name} {flaw}, so its node could not serve; see \"Renew its certificates\" in \
                 docs/standby.md"
            ))
        });
        Ok(operator.into_iter().chain(nodes).collect())
    }
}

/// Why these holders of roots would refuse the certificate, if any would.
fn flaw(
    certificate: &Certificate,
    policy: &Policy,
    verifiers: &[(&str, &[RootName])],
) -> Option<String> {
    let Certificate { serial, expires, root, .. } = certificate;
    if policy.is_revoked(*serial) {
        return Some("is revoked".into());
    } else if *expires < SystemTime::now() {
        return Some(format!("expired on {}", expires.date()));
    }
    let (name, _) = verifiers.iter().find(|(_, roots)| !roots.contains(root))?;
    Some(format!("is of root {root}, which the ca.pem of {name} lacks"))
}
