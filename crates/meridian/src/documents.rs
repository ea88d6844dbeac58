//! Tests that the operators' documents match the program's commands, options and configuration.

use std::collections::BTreeSet;
use std::fs;

use clap::{Command, CommandFactory};
use config::{Cluster, Node};
use serde_aux::serde_introspection::serde_introspect;

use crate::CommandLine;

fn document(name: &str) -> String {
    fs::read_to_string(format!("{}/../../docs/{name}.md", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// The first word of each row in the reference's table under `heading`.
fn listed(heading: &str) -> BTreeSet<String> {
    let reference = document("configuration");
    let section = reference.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let first_word =
        |row: &str| Some(row.strip_prefix("| `")?.split(['`', ' ']).next()?.to_owned());
    section.lines().filter_map(first_word).collect()
}

fn program() -> Command {
    let mut program = CommandLine::command();
    program.build();
    program
}

fn variables(command: &Command) -> BTreeSet<String> {
    let own = command
        .get_arguments()
        .filter_map(|argument| Some(argument.get_env()?.to_str()?.to_owned()));
    own.chain(command.get_subcommands().flat_map(variables)).collect()
}

fn options(command: &Command) -> BTreeSet<String> {
    command
        .get_arguments()
        .filter_map(|argument| Some(format!("--{}", argument.get_long()?)))
        .collect()
}

#[test]
fn the_reference_lists_exactly_the_fields_of_the_cluster_file() {
    let set = |fields: &[&str]| fields.iter().map(|field| field.to_string()).collect();
    assert_eq!(listed("The cluster file"), set(serde_introspect::<Cluster>()));
    assert_eq!(listed("A node in the cluster file"), set(serde_introspect::<Node>()));
}

#[test]
fn the_reference_lists_exactly_the_options_of_a_node_and_the_witness() {
    for name in ["node", "witness"] {
        let mut options = options(program().find_subcommand(name).unwrap());
        options.retain(|option| !["--help", "--json", "--as"].contains(&option.as_str()));
        assert_eq!(listed("Options"), options);
    }
}

#[test]
fn the_reference_lists_exactly_the_environment_variables() {
    let mut variables = variables(&program());
    variables.insert(telemetry::LOG_FILTER_VARIABLE.to_owned());
    variables.insert(server::VMCLOCK_VARIABLE.to_owned());
    variables.insert(server::SYNCHRONIZED_VARIABLE.to_owned());
    variables.insert(crate::labs::NODE_PROGRAM.to_owned());
    assert_eq!(listed("Environment"), variables);
}

/// Returns the `meridian` commands that a document quotes, in backquotes or in code blocks.
fn commands(text: &str) -> Vec<String> {
    let (mut is_fenced, mut code) = (false, Vec::new());
    let text = text.replace("\\\n", "");
    for line in text.lines() {
        is_fenced ^= line.starts_with("```");
        match is_fenced || line.starts_with("    ") {
            true => code.extend(line.split(['#', '|', '&', ';', '(', ')'])),
            false => code.extend(line.split('`').skip(1).step_by(2)),
        }
    }
    let command = |code: &str| {
        Some(code.trim().trim_start_matches("sudo ").strip_prefix("meridian ")?.into())
    };
    code.into_iter().filter_map(command).collect()
}

/// A net that is booked in any other way still counts as unpaid, and would be credited twice.
#[test]
fn the_recipe_for_a_default_books_a_net_where_the_settlement_report_sees_it() {
    let page = document("risk");
    let section = page.split("## When a bank defaults").nth(1).unwrap();
    let recipe = section.split("```").nth(1).unwrap();
    assert!(recipe.contains("settlement book") && !recipe.contains("accounts fund"), "{recipe}");
}

#[test]
fn every_command_and_option_in_the_guides_exists() {
    let program = program();
    let guides = [
        "deployment",
        "configuration",
        "runbook",
        "operations",
        "failures",
        "security",
        "iso20022",
        "settlement",
        "lab",
        "known-issues",
    ];
    for name in guides {
        for line in commands(&document(name)) {
            let mut command = &program;
            for word in line.split_whitespace() {
                if word.starts_with("--") {
                    assert!(options(command).contains(word), "{name}.md: meridian {line}");
                } else if command.has_subcommands() {
                    command = command
                        .find_subcommand(word)
                        .unwrap_or_else(|| panic!("{name}.md: meridian {line}"));
                }
            }
        }
    }
    assert!(
        commands(&document("deployment")).len() > 10,
        "the guide's commands are no longer found"
    );
}
