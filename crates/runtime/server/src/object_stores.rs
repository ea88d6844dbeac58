//! Opens the object stores that the cluster file names. That sends them no request.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use config::{Bucket, Cluster, History, ObjectStore, Site, StorePlace};
use node::offloading::Settings;
use objects::{AccessKey, Backend, Deadlines, Key, KeySource, Location, S3, SEGMENT_LEN, Stores};

/// Reads prefer the stores in `site`.
pub fn open_stores(cluster: &Cluster, site: Option<Site>) -> Result<Option<Arc<Stores>>> {
    let Some(history) = cluster.history.as_ref().filter(|_| site != Some(Site::Witness)) else {
        return Ok(None);
    };
    open_stores_with_key(history, &cluster.placement()?.key, site).map(Some)
}

/// The same for a restore, which has the placement key from its backup.
pub fn open_stores_with_key(
    history: &History,
    placement_key: &[u8; 16],
    site: Option<Site>,
) -> Result<Arc<Stores>> {
    let mut stores: Vec<_> = history.stores.iter().collect();
    stores.sort_by_key(|store| store.site != site);
    let is_far = |it: &ObjectStore| {
        matches!((site, it.site), (Some(Site::A), Some(Site::B)) | (Some(Site::B), Some(Site::A)))
    };
    let backends =
        stores.into_iter().map(|it| Ok(backend(it)?.far(is_far(it)))).collect::<Result<_>>()?;
    Ok(Stores::new(backends, Key::derive(placement_key), Deadlines::default())?.into())
}

/// The stores that keep the mark, if the cluster has any.
pub(crate) fn open_mark_stores(cluster: &Cluster) -> Result<Option<Stores>> {
    let backends = cluster.mark_stores()?.iter().map(backend).collect::<Result<Vec<_>>>()?;
    if backends.is_empty() {
        return Ok(None);
    }
    let key = Key::derive(&cluster.placement()?.key);
    Ok(Some(Stores::new(backends, key, Deadlines::default())?))
}

pub(crate) fn settings(history: &History) -> Settings {
    let retry_after = Duration::from_millis(500);
    Settings { keep_local: history.keep_local.0, segment_len: SEGMENT_LEN, retry_after }
}

fn backend(ObjectStore { name, place, .. }: &ObjectStore) -> Result<Backend> {
    let location = match place {
        StorePlace::Folder(folder) => Location::Folder(folder.clone()),
        StorePlace::S3(settings) => {
            let (authorities_pem, file) = (settings.authorities_pem()?, settings.clone());
            let key = KeySource::new(move || {
                let config::AccessKey { access_key_id, secret_access_key, session_token } =
                    file.access_key().map_err(|error| error.to_string())?;
                Ok(AccessKey { id: access_key_id, secret: secret_access_key, session_token })
            });
            let Bucket { endpoint, region, bucket, prefix, .. } = settings.clone();
            Location::S3(S3 { endpoint, region, bucket, prefix, key, authorities_pem })
        }
    };
    Ok(Backend::open(name, location)?)
}
