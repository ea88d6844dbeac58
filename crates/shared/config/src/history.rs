//! The cluster file's `history`: the object stores to which old records move.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::error::OfFile;
use crate::{Error, Site, Size, check_name};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    /// How much of the newest history stays on each node's disk.
    pub keep_local: Size,
    pub stores: Vec<ObjectStore>,
    /// Allows a single store, or several in one site, which halves the bill. It is off because losing
    /// that one place then loses the old records. Turn it on for a store that keeps copies in several
    /// regions by itself. See journal/decisions/163-old-history-in-object-storage.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_one_location: bool,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "TypedStore")]
pub struct ObjectStore {
    pub name: String,
    /// The site that it would be lost with, if any. That site's nodes read from it first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<Site>,
    #[serde(flatten)]
    pub place: StorePlace,
}

/// A store as the file has it. Serde cannot refuse unknown keys beside a flattened field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TypedStore {
    name: String,
    site: Option<Site>,
    folder: Option<PathBuf>,
    s3: Option<Bucket>,
}

impl TryFrom<TypedStore> for ObjectStore {
    type Error = String;

    fn try_from(TypedStore { name, site, folder, s3 }: TypedStore) -> Result<Self, String> {
        let place = match (folder, s3) {
            (Some(folder), None) => StorePlace::Folder(folder),
            (None, Some(bucket)) => StorePlace::S3(bucket),
            _ => {
                return Err(format!(
                    "the store {name:?} needs either `folder` or `s3`, and not both"
                ));
            }
        };
        Ok(Self { name, site, place })
    }
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StorePlace {
    /// Every data node must have it mounted at this path.
    Folder(PathBuf),
    S3(Bucket),
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    #[serde(default)]
    pub prefix: String,
    /// A JSON file with the fields of [`AccessKey`].
    pub credentials: PathBuf,
    /// The authorities that may sign an `https` endpoint's certificate, as PEM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessKey {
    pub access_key_id: String,
    pub secret_access_key: String,
    /// A temporary key has one.
    pub session_token: Option<String>,
}

impl Bucket {
    pub fn access_key(&self) -> Result<AccessKey, Error> {
        const ACTION: &str = "read an object store's credentials";
        let text = fs::read_to_string(&self.credentials).of_file(ACTION, &self.credentials)?;
        // The parser's own message could quote the secret.
        let key = serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|_| {
            "it must be JSON with the strings `access_key_id` and `secret_access_key`, perhaps \
             `session_token`, and no other key"
        });
        key.of_file(ACTION, &self.credentials)
    }

    pub fn authorities_pem(&self) -> Result<String, Error> {
        let read =
            |ca: &PathBuf| fs::read_to_string(ca).of_file("read an object store's authorities", ca);
        self.ca.as_ref().map_or(Ok(String::new()), read)
    }
}

impl History {
    pub fn buckets(&self) -> impl Iterator<Item = &Bucket> {
        self.stores.iter().filter_map(ObjectStore::bucket)
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        check_names(&self.stores)?;
        match &self.stores[..] {
            [] => Err("`history` needs object stores".into()),
            [first, rest @ ..]
                if rest.iter().all(|it| it.site.is_some() && it.site == first.site)
                    && !self.accept_one_location =>
            {
                Err("`history` needs two object stores that are not in one site, or losing that place \
                     would lose the old records; to accept that, set `accept_one_location`"
                    .into())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.stores.iter_mut().flat_map(ObjectStore::paths)
    }
}

impl ObjectStore {
    pub fn bucket(&self) -> Option<&Bucket> {
        match &self.place {
            StorePlace::S3(bucket) => Some(bucket),
            StorePlace::Folder(_) => None,
        }
    }

    pub(crate) fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let paths = match &mut self.place {
            StorePlace::Folder(folder) => [Some(folder), None],
            StorePlace::S3(bucket) => [Some(&mut bucket.credentials), bucket.ca.as_mut()],
        };
        paths.into_iter().flatten()
    }
}

pub(crate) fn check_names(stores: &[ObjectStore]) -> Result<(), String> {
    let mut names = BTreeSet::new();
    for ObjectStore { name, .. } in stores {
        if check_name(name).is_err() || !names.insert(name) {
            return Err(format!(
                "{name:?} cannot name an object store; give each its own name, of lower-case letters, \
                 digits and hyphens"
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn stores_that_one_disaster_could_take_together_are_refused() {
        let store =
            |name, site: Option<&str>| json!({ "name": name, "site": site, "folder": "/old" });
        let is_accepted = |stores: &[Value], accept: bool| {
            let history =
                json!({ "keep_local": "1 GB", "stores": stores, "accept_one_location": accept });
            serde_json::from_value::<History>(history).unwrap().check().is_ok()
        };
        let (a, b) = (Some("a"), Some("b"));
        assert!(is_accepted(&[store("x", a), store("y", b)], false));
        assert!(is_accepted(&[store("x", None), store("y", None)], false));
        for stores in [&[store("x", None)][..], &[store("x", a), store("y", a)]] {
            assert!(!is_accepted(stores, false) && is_accepted(stores, true));
        }
        assert!(!is_accepted(&[], true) && !is_accepted(&[store("x", a), store("x", b)], true));
    }
}
