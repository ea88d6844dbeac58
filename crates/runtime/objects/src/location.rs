//! Where a store is. Opening one sends it no request, so a node can start while its stores are down.

use std::error::Error as StdError;
use std::path::PathBuf;
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use url::Url;

use crate::KeySource;
use crate::access_key::require_plain;
use crate::http::Http;

pub enum Location {
    /// An absolute path. The folder is never created, so one that lies inside a mounted volume cannot
    /// fill the root disk while that volume is absent.
    Folder(PathBuf),
    S3(S3),
}

/// Nothing here has a default. Without credentials, the library would ask a metadata service for some.
pub struct S3 {
    /// Such as `https://s3.eu-central-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    pub prefix: String,
    pub key: KeySource,
    /// The authorities that may sign an `https` endpoint's certificate.
    pub authorities_pem: String,
}

type Opened = Result<Arc<dyn ObjectStore>, Box<dyn StdError>>;

impl Location {
    pub(crate) fn open(&self) -> Opened {
        match self {
            Self::Folder(folder) if folder.is_relative() => {
                Err(format!("the folder {} needs an absolute path", folder.display()).into())
            }
            Self::Folder(folder) => {
                let prefix = Path::from_absolute_path(without_parents(folder)?)?;
                Ok(Arc::new(PrefixStore::new(LocalFileSystem::new(), prefix)))
            }
            Self::S3(s3) => s3.open(),
        }
    }
}

/// The library refuses a `..`. Only the path up to the last one is resolved, since the folder may not be mounted.
fn without_parents(folder: &std::path::Path) -> Result<PathBuf, Box<dyn StdError>> {
    Ok(match folder.ancestors().find(|it| it.ends_with("..")) {
        Some(above) => fs_err::canonicalize(above)?.join(folder.strip_prefix(above)?),
        None => folder.to_owned(),
    })
}

impl S3 {
    fn open(&self) -> Opened {
        let endpoint = Url::parse(&self.endpoint).ok();
        let endpoint = endpoint.filter(|it| ["http", "https"].contains(&it.scheme()));
        let endpoint = endpoint.ok_or("the endpoint must be a URL with https:// or http://")?;
        // A query would swallow the objects' names, and a password would show in every error.
        if endpoint.query().or(endpoint.fragment()).or(endpoint.password()).is_some() {
            return Err("the endpoint may have no query, fragment or password".into());
        }
        require_plain("region", &self.region)?;
        require_plain("bucket", &self.bucket)?;
        self.key.read()?;
        let authorities = CertificateDer::pem_slice_iter(self.authorities_pem.as_bytes());
        let authorities = authorities.collect::<Result<Vec<_>, _>>()?;
        if endpoint.scheme() == "https" && authorities.is_empty() {
            return Err("an https endpoint needs the certificate of its authority, as PEM".into());
        }
        let bucket = AmazonS3Builder::new()
            .with_endpoint(endpoint.as_str().trim_end_matches('/'))
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_credentials(Arc::new(self.key.clone()))
            .with_http_connector(Http::trusting(authorities)?)
            // Amazon demands a checksum if the bucket locks its objects.
            .with_checksum_algorithm(Checksum::SHA256)
            // One retry gets past a stale connection. After that, another store is the better hope.
            .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
            .build()?;
        Ok(Arc::new(PrefixStore::new(bucket, Path::parse(&self.prefix)?)))
    }
}
