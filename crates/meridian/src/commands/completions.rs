//! `meridian completions`

use clap::CommandFactory;
use clap_complete::Shell;
use serde_json::json;

use crate::CommandLine;
use crate::report::Report;

const AFTER_HELP: &str = "\
Example:
  source <(meridian completions bash)       in ~/.bashrc
  source <(meridian completions zsh)        in ~/.zshrc, after compinit
  meridian completions fish | source        in ~/.config/fish/config.fish";

/// Print a shell completion script
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args) -> anyhow::Result<Report> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "meridian", &mut script);
    let script = String::from_utf8(script)?;
    Ok(Report::new(&json!({ "shell": shell.to_string(), "script": script }), script))
}
