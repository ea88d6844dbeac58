//! Finds the keys that a file has more than once.

use std::collections::BTreeMap;
use std::io;

/// An error names this many repeated keys, and this many lines for each.
const REPEATS_NAMED_MAX: usize = 10;

/// Finds the keys, such as IDs, that are on more than one row. It holds nothing of a row but its
/// key, so the rows must be read again to learn the lines.
pub struct Repeats<K>(Vec<K>);

impl<K> Default for Repeats<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Copy + Ord> Repeats<K> {
    /// Notes one row's key.
    pub fn note(&mut self, key: K) -> io::Result<()> {
        let full =
            |_| io::Error::other("there is too little memory for so many rows; split the file");
        self.0.try_reserve(1).map_err(full)?;
        self.0.push(key);
        Ok(())
    }

    /// Says which keys are repeated and on which lines, if any is. `rows` is read only in that case.
    pub fn describe<E>(
        mut self,
        rows: impl Iterator<Item = Result<(u64, K), E>>,
        name: impl Fn(K) -> String,
    ) -> Result<Option<String>, E> {
        self.0.sort_unstable();
        let mut runs = self.0.chunk_by(K::eq).filter(|run| run.len() > 1);
        let first = runs.by_ref().take(REPEATS_NAMED_MAX);
        let mut named: BTreeMap<_, _> = first.map(|run| (run[0], (run.len(), vec![]))).collect();
        if named.is_empty() {
            return Ok(None);
        }
        for row in rows {
            let (line, key) = row?;
            if let Some((_, lines)) = named.get_mut(&key)
                && lines.len() < REPEATS_NAMED_MAX
            {
                lines.push(line.to_string());
            }
        }
        let describe = |(key, (count, lines)): (K, (usize, Vec<String>))| match count - lines.len()
        {
            0 => format!("{} is on lines {}", name(key), lines.join(", ")),
            more => format!("{} is on lines {} and {more} more", name(key), lines.join(", ")),
        };
        let mut text: Vec<_> = named.into_iter().map(describe).collect();
        if let more @ 1.. = runs.count() {
            text.push(format!("and {more} more are repeated"));
        }
        Ok(Some(text.join("\n")))
    }
}
