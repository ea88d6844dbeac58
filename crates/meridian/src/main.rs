//! The `meridian` command. Each subcommand has a file under `commands/`, and returns a [`Report`].

// These macros panic if the output is full. Use `report::print_line` and `report::remark`.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod admin_op;
mod arguments;
mod bundle;
mod commands;
mod cores;
mod decided_in;
#[cfg(test)]
mod documents;
mod help;
mod installed_settings;
mod labs;
mod memory;
mod policy;
mod progress;
mod proposing;
mod report;
mod revocation;
mod runtime;
mod search;
mod unpaid;
mod version;

use std::io::{self, IsTerminal};

use clap::Parser;
use clap::error::ErrorKind;

use crate::commands::Command;
use crate::report::Report;

/// A replicated clearing ledger that runs in two sites, with a witness at a third location.
#[derive(Parser)]
#[command(name = "meridian", version = version::text())]
#[command(help_template = help::template(), after_help = AFTER_HELP)]
struct CommandLine {
    // JSON gives a script stable fields, so use it in any script. It is off because text is easier
    // to read. There is no gain to measure. It has no journal entry.
    /// Print exactly one JSON value on stdout, even for an error
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

const AFTER_HELP: &str = "\
`meridian COMMAND --help` explains one command, with an example.

Example:
  meridian lab up --dir lab --sample 1000
  meridian transfer --cluster lab/lab.json --debit 1 --credit 2 --amount 500

Exit status: 0 success; 1 the command ran and its answer is no, such as a declined transfer;
2 the command could not run.";

fn main() {
    memory::keep_what_is_freed();
    cores::avoid_disk_interrupt_core();
    let wants_json = || std::env::args_os().any(|word| word == "--json");
    match CommandLine::try_parse() {
        Ok(CommandLine { json: true, command }) if command.follows() => Report::failure(
            "usage",
            "--json prints one value; without it, --follow prints lines of JSON",
        )
        .print_and_exit(true),
        Ok(CommandLine { json, command }) => {
            server::allow_huge_pages(matches!(command, Command::Node(_) | Command::Standby(_)));
            let report = command.run();
            report.unwrap_or_else(Report::of_error).print_and_exit(json)
        }
        Err(error) if error.use_stderr() && wants_json() => {
            Report::failure("usage", error.to_string().trim_start_matches("error: ").trim_end())
                .print_and_exit(true)
        }
        Err(error) if error.kind() == ErrorKind::DisplayVersion && wants_json() => {
            Report::new(&version::json(), "").print_and_exit(true)
        }
        // This is the help or the version. Clap colours it for a terminal, but ignores write errors.
        Err(text) if !text.use_stderr() && !io::stdout().is_terminal() => {
            Report::new(&(), text.to_string()).print_and_exit(false)
        }
        Err(error) => error.exit(),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_command_has_an_example_in_its_help() {
        let mut commands = vec![super::CommandLine::command()];
        commands[0].clone().debug_assert();
        while let Some(mut command) = commands.pop() {
            commands.extend(command.get_subcommands().cloned());
            let help = command.render_long_help().to_string();
            assert!(help.contains("Example"), "`{}` has no example", command.get_name());
        }
    }
}
