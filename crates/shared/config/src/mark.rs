//! The file `mark.json` beside the cluster file, which names the stores that keep the mark.
//!
//! It is a file of its own because release 9 refuses a cluster file with a key that it does not know. So it can be put
//! in place before an upgrade, and stay there if that is taken back.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::error::OfFile;
use crate::history::check_names;
use crate::{Cluster, Error, ObjectStore, save_public};

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct MarkStores {
    stores: Vec<ObjectStore>,
}

impl Cluster {
    pub fn mark_file(&self) -> PathBuf {
        self.directory().join("mark.json")
    }

    /// Reads that file, and makes its paths absolute. Without the file there are no such stores.
    pub fn mark_stores(&self) -> Result<Vec<ObjectStore>, Error> {
        const ACTION: &str = "read the list of the mark's stores";
        let file = self.mark_file();
        if !file.try_exists().of_file(ACTION, &file)? {
            return Ok(Vec::new());
        }
        let text = std::fs::read_to_string(&file).of_file(ACTION, &file)?;
        let MarkStores { mut stores } =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).of_file(ACTION, &file)?;
        check_names(&stores).of_file(ACTION, &file)?;
        let paths = stores.iter_mut().flat_map(ObjectStore::paths);
        paths.for_each(|path| *path = self.directory().join(&path));
        Ok(stores)
    }

    pub fn save_mark_stores(&self, mut stores: Vec<ObjectStore>) -> Result<(), Error> {
        for path in stores.iter_mut().flat_map(ObjectStore::paths) {
            *path = path.strip_prefix(self.directory()).unwrap_or(path).to_owned();
        }
        let file = self.mark_file();
        let json = serde_json::to_string_pretty(&MarkStores { stores }).of_file("write", &file)?;
        save_public(&file, &(json + "\n"))
    }
}
