//! A lab's two object stores, which are folders named after the sites, and their faults.
//!
//! ```text
//! object-stores/a           a link, which the nodes use; it leads nowhere while the store is stopped
//! object-stores/a.objects/  the objects
//! object-stores/a.delay     its length is the time that opening an object takes, in ms: see `disk.c`
//! mark/                     a third store, which every lab has, and which keeps only the mark
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, History, ObjectStore, Site, Size, StorePlace};

use crate::{Lab, Target, disks};

const SITES: [Site; 2] = [Site::A, Site::B];

impl Lab {
    /// Where a site's store keeps its objects.
    pub fn store_folder(&self, site: Site) -> PathBuf {
        self.store_link(site).with_extension("objects")
    }

    /// The files of a store's whole objects.
    pub fn objects_in(&self, site: Site) -> Result<BTreeSet<PathBuf>> {
        let (mut folders, mut objects) = (vec![self.store_folder(site)], BTreeSet::new());
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder)?.flatten() {
                if entry.path().is_dir() {
                    folders.push(entry.path());
                } else if entry.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit) {
                    objects.insert(entry.path());
                }
            }
        }
        Ok(objects)
    }

    /// Makes the stores fail at once, as a volume that is not mounted does.
    pub fn stop_store(&self, target: Target) -> Result<()> {
        self.on_stores(target, |link| point(link, &link.with_extension("nowhere")))
    }

    /// Makes the stores answer again, and without delay.
    pub fn start_store(&self, target: Target) -> Result<()> {
        self.on_stores(target, start)
    }

    /// Adds this time to each request for an object. A long one makes the stores hang.
    pub fn slow_store(&self, target: Target, delay: Duration) -> Result<()> {
        self.on_stores(target, |link| set_delay(link, delay))
    }

    pub fn wipe_store(&self, target: Target) -> Result<()> {
        self.on_stores(target, |link| {
            // Moving it away first keeps the nodes from writing into what is being removed.
            let [objects, wiped] = ["objects", "wiped"].map(|it| link.with_extension(it));
            fs::rename(&objects, &wiped).and_then(|()| fs::create_dir_all(objects))?;
            disks::remove(&wiped)
        })
    }

    /// Makes the stores, unless they exist, and returns the cluster file's entry for them.
    pub(crate) fn make_stores(&self, keep_local: Size) -> Result<History> {
        let store = |site: Site| {
            let link = self.store_link(site);
            start(&link)?;
            Ok(ObjectStore {
                name: site.to_string(),
                site: Some(site),
                place: StorePlace::Folder(link),
            })
        };
        let stores = SITES.into_iter().map(store).collect::<Result<_>>()?;
        Ok(History { keep_local, stores, accept_one_location: false })
    }

    /// Gives the lab a folder for its mark, unless it has a list of such stores. A lab of an earlier release has none.
    pub(crate) fn make_store_for_mark(&self, cluster: &Cluster) -> Result<()> {
        if !cluster.mark_file().exists() {
            let folder = cluster.directory().join("mark");
            fs::create_dir_all(&folder)?;
            let place = StorePlace::Folder(folder);
            cluster.save_mark_stores(vec![ObjectStore {
                name: "mark".into(),
                site: None,
                place,
            }])?;
        }
        Ok(())
    }

    fn store_link(&self, site: Site) -> PathBuf {
        self.directory.join("object-stores").join(site.name())
    }

    fn on_stores(&self, target: Target, act: impl Fn(&Path) -> io::Result<()>) -> Result<()> {
        let _lock = self.lock()?;
        ensure!(
            self.cluster()?.history.is_some(),
            "this lab has no object stores; `meridian lab up --keep-local SIZE` gives it two"
        );
        let sites = match target {
            Target::One(_) => bail!("an object store is a, b or all"),
            Target::SiteA => &[Site::A][..],
            Target::SiteB => &[Site::B],
            Target::All => &SITES,
        };
        sites.iter().try_for_each(|&site| {
            act(&self.store_link(site)).with_context(|| format!("cannot change the store {site}"))
        })
    }
}

fn start(link: &Path) -> io::Result<()> {
    let objects = link.with_extension("objects");
    fs::create_dir_all(&objects)?;
    set_delay(link, Duration::ZERO).and_then(|()| point(link, &objects))
}

fn point(link: &Path, to: &Path) -> io::Result<()> {
    let draft = link.with_extension("draft");
    symlink(to.file_name().unwrap_or_default(), &draft).and_then(|()| fs::rename(draft, link))
}

fn set_delay(link: &Path, delay: Duration) -> io::Result<()> {
    File::create(link.with_extension("delay"))?.set_len(delay.as_millis() as u64)
}
