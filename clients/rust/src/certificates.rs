//! Asks all nodes, concurrently, which certificates they have seen.

use std::time::Duration;

use config::{Certificate, Cluster, RootName, Serial, Sighting, Sightings, Site};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use tokio::time::{Instant, timeout_at};

use crate::json::TIMEOUT;
use crate::policy::operators_endpoints;

/// How long a quick survey waits for the others, once a data node that is in touch has answered.
const STRAGGLERS_TIMEOUT: Duration = Duration::from_millis(200);

/// The answers of the nodes that could be asked, each with its name and site.
#[derive(Default)]
pub struct CertificateSurvey(Vec<(String, Site, Sightings)>);

impl CertificateSurvey {
    /// Waits for every node that answers at all.
    pub async fn of_all(cluster: &Cluster) -> Result<Self, config::Error> {
        Self::take(cluster, TIMEOUT).await
    }

    /// Does not wait for a silent node, if another knows of every revocation.
    pub async fn quick(cluster: &Cluster) -> Result<Self, config::Error> {
        Self::take(cluster, STRAGGLERS_TIMEOUT).await
    }

    async fn take(cluster: &Cluster, patience: Duration) -> Result<Self, config::Error> {
        let (endpoints, ledger) = operators_endpoints(cluster)?;
        let mut asked: FuturesUnordered<_> = endpoints
            .into_iter()
            .map(|node| async move {
                let answer =
                    node.call_json::<Sightings>(Method::GET, "/v1/certificates", Vec::new());
                answer.await.map(|(seen, _)| (node.name, node.site, seen))
            })
            .collect();
        let (mut survey, mut deadline) = (Self::default(), Instant::now() + TIMEOUT);
        while let Ok(Some(answer)) = timeout_at(deadline, asked.next()).await {
            survey.0.extend(answer.ok());
            if survey.knows_every_revocation() {
                deadline = deadline.min(Instant::now() + patience);
            }
        }
        ledger.check(cluster.id)?;
        survey.0.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(survey)
    }

    pub fn knows_every_revocation(&self) -> bool {
        self.in_touch().next().is_some()
    }

    /// The names of the data nodes that are in touch with a leader.
    pub fn in_touch(&self) -> impl Iterator<Item = &str> {
        self.believed().filter(|(_, seen)| seen.in_touch).map(|(name, _)| name)
    }

    /// The revocations by name that a new certificate must come after.
    ///
    /// A node that is out of touch may have one of a caller that never reached the others. They would
    /// make the same one again, and it would miss a certificate that came after the first. The
    /// revocation of a node has no such gap, because it needs every node.
    pub fn ranges(&self) -> impl Iterator<Item = Serial> {
        self.believed().flat_map(|(_, seen)| {
            seen.ranges.iter().copied().filter(|it| seen.in_touch || !it.is_range_of_caller())
        })
    }

    /// The members' and operators' certificates, each with the name of a node that has seen it.
    pub fn callers(&self) -> impl Iterator<Item = (&str, &Sighting)> {
        self.believed().flat_map(|(name, seen)| seen.callers.iter().map(move |it| (name, it)))
    }

    /// Each node's own certificate, with its name.
    pub fn nodes(&self) -> impl Iterator<Item = (&str, &Certificate)> {
        self.0.iter().filter_map(|(name, _, seen)| Some((name.as_str(), seen.own.as_ref()?)))
    }

    /// The roots that this node trusts, if it has answered.
    pub fn roots_of(&self, node: &str) -> Option<&[RootName]> {
        self.0.iter().find(|(name, ..)| name == node).map(|(.., seen)| &seen.roots[..])
    }

    /// Every certificate that a data node has seen, its own included.
    pub fn certificates(&self) -> impl Iterator<Item = Certificate> {
        let own = self.believed().filter_map(|(_, seen)| seen.own.clone());
        self.callers().map(|(_, it)| it.certificate.clone()).chain(own)
    }

    /// The witness's word is not believed.
    fn believed(&self) -> impl Iterator<Item = (&str, &Sightings)> {
        let of_data_nodes = self.0.iter().filter(|(_, site, _)| *site != Site::Witness);
        of_data_nodes.map(|(name, _, seen)| (name.as_str(), seen))
    }
}
