//! The lists of plants and branches, and how each entry changes the source.
//!
//! An entry quotes a piece of a file, and marks one expression in it with « and ». The expression
//! is never replaced, only wrapped. So the copy behaves as the product does while every plant is
//! off, and a plant and a branch can share an expression.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use serde::Deserialize;

/// The name under which the copy's crates know the `switch` crate.
pub const SWITCH: &str = "plants_switch";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lists {
    #[serde(rename = "plant")]
    pub plants: Vec<Plant>,
    #[serde(rename = "branch")]
    pub branches: Vec<Branch>,
}

/// `plants.toml` explains the fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plant {
    pub name: String,
    pub baseline: Option<u32>,
    pub harm: String,
    file: PathBuf,
    text: String,
    bug: String,
    also: Option<Change>,
    #[serde(default)]
    pub harmless: bool,
    #[serde(default)]
    pub endless: bool,
    #[serde(default)]
    pub bare: bool,
    #[serde(default)]
    pub unwitnessed: bool,
    #[serde(default)]
    pub caps: bool,
    pub script: Option<String>,
    pub test: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Change {
    file: Option<PathBuf>,
    text: String,
    bug: String,
}

/// `branches.toml` explains the fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Branch {
    pub name: String,
    file: PathBuf,
    text: String,
    when: Option<String>,
    pub rare: Option<String>,
}

/// The code that goes before and after one expression.
struct Wrapper {
    around: Range<usize>,
    before: String,
    after: String,
}

impl Lists {
    pub fn load() -> anyhow::Result<Self> {
        Ok(toml::from_str(concat!(
            include_str!("../plants.toml"),
            include_str!("../branches.toml")
        ))?)
    }

    /// Returns the new text of each file that the lists change, by its path from the root.
    pub fn apply(&self, root: &Path) -> anyhow::Result<BTreeMap<PathBuf, String>> {
        let plants = self.plants.iter().enumerate().flat_map(|(number, plant)| {
            let also = plant.also.iter().map(|Change { file, text, bug }| {
                (file.as_ref().unwrap_or(&plant.file), text, bug)
            });
            also.chain([(&plant.file, &plant.text, &plant.bug)]).map(move |(file, text, bug)| {
                let before = format!("if {SWITCH}::is_on({number}) {{ {bug} }} else {{ ");
                (&plant.name, file, text, before, " }".to_owned())
            })
        });
        let branches = self.branches.iter().enumerate().map(
            |(number, Branch { name, file, text, when, .. })| {
                let reach = format!("{SWITCH}::reach({number});");
                match when {
                    None => (name, file, text, reach, String::new()),
                    Some(when) => (
                        name,
                        file,
                        text,
                        "let it = ".to_owned(),
                        format!("; if {when} {{ {reach} }} it"),
                    ),
                }
            },
        );
        let mut files: BTreeMap<PathBuf, (String, Vec<Wrapper>)> = BTreeMap::new();
        for (name, file, text, before, after) in plants.chain(branches) {
            let path = Path::new("crates").join(file);
            let problem = || format!("\"{name}\" no longer applies to {}", path.display());
            let source = fs::read_to_string(root.join(&path)).with_context(problem)?;
            let around = locate(&source, text).with_context(problem)?;
            // A block may be a match arm without a comma, so it must remain a block.
            let [open, close] =
                if source[around.clone()].starts_with('{') { ["{", "}"] } else { ["({", "})"] };
            let wrapper = Wrapper {
                around,
                before: format!("{open}{before}"),
                after: format!("{after}{close}"),
            };
            files.entry(path).or_insert((source, Vec::new())).1.push(wrapper);
        }
        Ok(files
            .into_iter()
            .map(|(path, (source, wrappers))| (path, wrap(source, wrappers)))
            .collect())
    }
}

/// Finds the marked expression. White space is ignored, so that a change of line breaks spoils no
/// entry.
fn locate(source: &str, text: &str) -> anyhow::Result<Range<usize>> {
    let text: String = text.split_whitespace().collect();
    let [lead, marked, tail] = text.split(['«', '»']).collect::<Vec<_>>()[..] else {
        bail!("its text must mark one expression with « and »");
    };
    let solid = || source.char_indices().filter(|(_, letter)| !letter.is_whitespace());
    let squeezed: String = solid().map(|(_, letter)| letter).collect();
    let offsets: Vec<_> = solid().flat_map(|(at, letter)| at..at + letter.len_utf8()).collect();
    match squeezed.match_indices(&[lead, marked, tail].concat()).collect::<Vec<_>>()[..] {
        [(at, _)] => Ok(offsets[at + lead.len()]..offsets[at + lead.len() + marked.len() - 1] + 1),
        ref matches => bail!("its text occurs {} times, and must occur once", matches.len()),
    }
}

fn wrap(mut source: String, mut wrappers: Vec<Wrapper>) -> String {
    // Where two wrappers begin or end at the same place, the longer one must be on the outside.
    wrappers.sort_by_key(|wrapper| wrapper.around.len());
    let openings = wrappers.iter().rev().map(|wrapper| (wrapper.around.start, &wrapper.before));
    let closings = wrappers.iter().map(|wrapper| (wrapper.around.end, &wrapper.after));
    let mut insertions: Vec<_> = closings.chain(openings).collect();
    insertions.sort_by_key(|&(at, _)| at);
    insertions.into_iter().rev().for_each(|(at, code)| source.insert_str(at, code));
    source
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, quote the new code in the list. Delete an entry only if the rule that it is
    /// about has gone.
    #[test]
    fn every_plant_and_branch_still_applies_to_the_source() {
        Lists::load().unwrap().apply(crate::source_root()).unwrap();
    }

    #[test]
    fn every_script_that_a_plant_names_exists() {
        for script in Lists::load().unwrap().plants.iter().flat_map(|plant| &plant.script) {
            assert!(sim::Script::named(script).is_some(), "there is no script called {script}");
        }
    }

    #[test]
    fn a_text_applies_only_if_it_occurs_exactly_once() {
        let source = "let é = a &&\n    b(c);\nlet f = a;";
        assert_eq!(&source[locate(source, "a && «b( c )»;").unwrap()], "b(c)");
        assert!(locate(source, "= «a»").is_err());
        assert!(locate(source, "«a || b»").is_err());
    }
}
