//! Converts a stopped node's data directory from an earlier format, for `meridian migrate`.
//!
//! The file `identity` records the progress. It names two formats from before the first step until
//! after the last, and no release starts on it meanwhile. A run that was cut off begins that list of
//! steps again.
//!
//! Invariant: a step is idempotent, accepts whatever a power loss has left of its own work or of a
//! later step's, and has made its changes durable when it returns. No step rewrites an archive.

use std::io;
use std::path::Path;

use crate::checkpoint::Stack;
use crate::data_dir::{DataDir, FORMAT, Format, OLDEST_FORMAT};
use crate::error::is_damage;
use crate::files::{existing, sync_dir};
use crate::log::{EarlierLog, Log, SEGMENT_LEN_MAX, Salvage};
use crate::offline::Claim;
use crate::{Error, Identity};

type Step = fn(&DataDir) -> io::Result<()>;

/// For each format from the oldest on, the steps that lead to the next.
const STEPS: [&[Step]; (FORMAT - OLDEST_FORMAT) as usize] = [
    // From 16 to 17. Every file is still read as it is. The number keeps the earlier release out,
    // because it would take this one's checkpoints for damage.
    &[],
    // From 17 to 18.
    &[convert_log],
    // From 18 to 19. The number keeps out a release that cannot read the log's new commands.
    &[],
    // From 19 to 20. The earlier release would overlook the files of a checkpoint after its thirteenth.
    &[],
    // From 20 to 21. The earlier release cannot read this one's checkpoints, or a recovery's note.
    &[],
    // From 21 to 22. The earlier release knows neither rules 9 nor what the witness now stores.
    &[],
];

/// Whether the directory has data that [`migrate`] would convert.
pub fn needs_migration(dir: &Path) -> bool {
    matches!(DataDir::unlocked(dir).identity(), Err(Error::NeedsMigration { .. }))
}

/// Returns the format that the directory had, or `None` if there was nothing to convert.
pub fn migrate(dir: &Path, identity: &Identity) -> Result<Option<u8>, Error> {
    migrate_by(&STEPS, dir, identity)
}

fn migrate_by(steps: &[&[Step]], dir: &Path, identity: &Identity) -> Result<Option<u8>, Error> {
    if DataDir::unlocked(dir).identity().is_ok() {
        return Ok(None);
    }
    let claim = Claim::new(dir)?;
    let file = claim.change(|data_dir| Ok(data_dir.identity_to_migrate(identity)))??;
    let (found, record) = (file.format, |format| claim.change(|it| it.set_format(&file, format)));
    if let Format::Whole(..FORMAT) = found {
        claim.change(check_is_readable)?;
    }
    for from in found.number()..FORMAT {
        record(Format::Leaving(from))?;
        steps[usize::from(from - OLDEST_FORMAT)].iter().try_for_each(|step| claim.change(step))?;
        record(Format::Whole(from + 1))?;
    }
    Ok(Some(found.number()).filter(|&number| number < FORMAT))
}

/// Finds a log or a checkpoint that this release cannot read, while the earlier one can still use the
/// directory. Damage does not count, since the node's next start repairs that.
fn check_is_readable(data_dir: &DataDir) -> io::Result<()> {
    let read_checkpoint = |partition| {
        let stack = Stack::open(&data_dir.checkpoints(), partition, None)?;
        stack.iter().try_for_each(|stack| stack.image().map(drop))
    };
    let checkpoints = data_dir.partitions()?.into_iter().map(read_checkpoint);
    let log = EarlierLog::search(&data_dir.log()).map(drop);
    checkpoints.chain([log]).filter_map(Result::err).find(|it| !is_damage(it)).map_or(Ok(()), Err)
}

/// Copies the log into segments, and swaps the two as a salvage does. Damage has the same outcome as a
/// start of the earlier release would have given it.
fn convert_log(data_dir: &DataDir) -> io::Result<()> {
    // An earlier run may have renamed something, and seen the fsync fail.
    sync_dir(&data_dir.dir)?;
    data_dir.finish_salvage()?;
    if !Log::is_in(&data_dir.log())? {
        match EarlierLog::search(&data_dir.log()) {
            Ok(Some(earlier)) => replace_log(data_dir, &earlier)?,
            Ok(None) if data_dir.log().try_exists()? => retire_log(data_dir)?,
            Ok(None) => {}
            Err(error) if is_damage(&error) => data_dir.set_all_aside(&error)?,
            Err(error) => return Err(error),
        }
    }
    existing([data_dir.earlier_log()])?.into_iter().try_for_each(fs_err::remove_dir_all)?;
    sync_dir(&data_dir.dir)
}

fn replace_log(data_dir: &DataDir, earlier: &EarlierLog) -> io::Result<()> {
    let log = Log::open(&data_dir.salvaged_log(), SEGMENT_LEN_MAX)?;
    if earlier.write_to(&log)? && !earlier.was_truncated {
        log.set_bootstrap(earlier.manifest.bootstrap)?;
        retire_log(data_dir)?;
    } else {
        data_dir.remove_up_to_date()?;
        let place = data_dir.set_aside(&[data_dir.log()])?;
        tracing::error!(
            "the log was damaged, and what was intact in it has been kept. Its old files are in {}; \
             delete them once this node has caught up",
            place.display()
        );
    }
    data_dir.finish_salvage()
}

fn retire_log(data_dir: &DataDir) -> io::Result<()> {
    fs_err::rename(data_dir.log(), data_dir.earlier_log())?;
    sync_dir(&data_dir.dir)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_dir::IdentityFile;
    use crate::files::replace;

    #[test]
    fn a_migration_that_was_cut_off_keeps_every_release_out_until_it_is_run_again() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, [cluster, node, layout]) = (dir.path(), ["ours", "a1", "usual"].map(Into::into));
        let identity = Identity { cluster, node, layout };
        let format = Format::Whole(OLDEST_FORMAT);
        let file = IdentityFile { identity: identity.clone(), format, sealed: false };
        DataDir::unlocked(dir).set_format(&file, format).unwrap();
        let first: Step = |it| replace(&it.dir.join("first"), b"");
        let second: Step = |it| fs_err::write(it.dir.join("later/second"), b"");
        let both = [first, second];
        let steps = STEPS.map(|_| &both[..]);

        assert!(migrate_by(&steps, dir, &identity).is_err() && dir.join("first").exists());
        let text = fs_err::read_to_string(dir.join("identity")).unwrap();
        assert!(text.starts_with("meridian-format 16 to 17\n"), "{text}");
        assert!(matches!(DataDir::claim(dir, &identity), Err(Error::NeedsMigration { .. })));

        fs_err::create_dir(dir.join("later")).unwrap();
        assert_eq!(migrate_by(&steps, dir, &identity).unwrap(), Some(OLDEST_FORMAT));
        assert!(dir.join("later/second").exists() && DataDir::claim(dir, &identity).is_ok());
        assert_eq!(migrate_by(&steps, dir, &identity).unwrap(), None);
    }
}
