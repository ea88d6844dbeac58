//! The layout of `meridian --help`, which groups the commands by purpose.

use clap::Subcommand;
use clap::builder::{StyledStr, Styles};

use crate::commands::Command;

/// Each heading, with the names of its commands in the order in which they are shown.
const GROUPS: &[(&str, &str)] = &[
    ("Try it out", "demo lab"),
    ("Payments", "connect transfer batch post void return lookup holds declines iso20022"),
    ("Accounts", "balance position statement feed accounts members approvals"),
    ("The end of the day", "cutoff settlement seal"),
    ("Set up a cluster", "init pack install doctor node witness"),
    ("Watch and inspect", "status console verify audit"),
    ("Maintenance", "drain evict machines certs limits migrate upgrade"),
    ("Backup and disaster recovery", "backup restore vouch recover standby"),
    ("Measure and test", "bench drill check"),
    ("Shell", "completions"),
];

/// Returns the help template. Clap cannot group subcommands, so the template lists them itself.
pub fn template() -> StyledStr {
    let commands = Command::augment_subcommands(clap::Command::new("meridian"));
    let styles = Styles::default();
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let longest = GROUPS.iter().flat_map(|(_, names)| names.split(' ')).map(str::len).max();
    let width = longest.unwrap_or_default();

    let mut text = String::from("{about}\n\n{usage-heading} {usage}\n");
    for (heading, names) in GROUPS {
        text += &format!("\n{header}{heading}:{header:#}\n");
        for command in names.split(' ').filter_map(|name| commands.find_subcommand(name)) {
            let (name, about) =
                (command.get_name(), command.get_about().cloned().unwrap_or_default());
            text += &format!("  {literal}{name:<width$}{literal:#}  {about}\n");
        }
    }
    text += &format!("\n{header}Options:{header:#}\n{{options}}{{after-help}}");
    text.into()
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::GROUPS;
    use crate::CommandLine;

    #[test]
    fn every_visible_command_is_in_exactly_one_group() {
        let program = CommandLine::command();
        let visible = program.get_subcommands().filter(|command| !command.is_hide_set());
        let mut visible: Vec<_> = visible.map(clap::Command::get_name).collect();
        let mut grouped: Vec<_> = GROUPS.iter().flat_map(|(_, names)| names.split(' ')).collect();
        visible.sort_unstable();
        grouped.sort_unstable();
        assert_eq!(grouped, visible);
    }
}
