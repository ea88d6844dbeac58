//! What a command has to say when it ends.
//!
//! Commands return a report and never print to stdout themselves. That is how `--json` can promise
//! exactly one JSON value there, whatever happens. Progress goes to stderr.

use std::any::Any;
use std::io::{self, Write};

use config::LedgerChanged;
use serde::Serialize;
use serde_json::json;

pub struct Report {
    json: String,
    text: String,
    exit: Exit,
    service: Option<Box<dyn Any>>,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Exit {
    Done = 0,
    No = 1,
    CouldNotRun = 2,
}

impl Report {
    /// The same result twice: for scripts, and for people.
    pub fn new(json: &impl Serialize, text: impl Into<String>) -> Self {
        let json = serde_json::to_string(json).expect("a report is plain data");
        Self { json, text: text.into(), exit: Exit::Done, service: None }
    }

    /// Unless `yes`, the command ran and its answer is no: a transfer declined, a promise broken.
    pub fn answer(self, yes: bool) -> Self {
        Self { exit: if yes { Exit::Done } else { Exit::No }, ..self }
    }

    /// The command came to no answer, and the report says why.
    pub fn could_not_run(self) -> Self {
        Self { exit: Exit::CouldNotRun, ..self }
    }

    /// The report tells of a service, which goes on until the process is stopped.
    pub fn and_stay(self, service: impl Any) -> Self {
        Self { service: Some(Box::new(service)), ..self }
    }

    pub fn failure(reason: &str, message: impl Into<String>) -> Self {
        let message = message.into();
        Self::new(&json!({ "reason": reason, "message": message }), message).could_not_run()
    }

    /// The cluster file names a ledger that has been replaced.
    pub fn ledger_changed(change: LedgerChanged) -> Self {
        let message = config::Error::LedgerChanged(change).to_string();
        let (ledger, loss, resend_since) =
            (change.new, change.loss.name(), change.loss.resend_since());
        let json = json!({
            "reason": "ledger_changed", "message": message, "ledger": ledger, "loss": loss, "resend_since": resend_since,
        });
        Self::new(&json, message).could_not_run()
    }

    /// For the error with which a command ended.
    pub fn of_error(error: anyhow::Error) -> Self {
        match error.downcast_ref() {
            Some(&config::Error::LedgerChanged(change)) => Self::ledger_changed(change),
            _ => Self::failure("could_not_run", format!("{error:#}")),
        }
    }

    pub fn print_and_exit(self, json: bool) -> ! {
        // A closed pipe must not change the exit status, let alone panic.
        if self.exit == Exit::CouldNotRun {
            let _ = writeln!(io::stderr(), "error: {}", self.text);
        }
        if json {
            let _ = writeln!(io::stdout(), "{}", self.json);
        } else if self.exit != Exit::CouldNotRun && !self.text.is_empty() {
            let _ = writeln!(io::stdout(), "{}", self.text.trim_end());
        }
        if self.service.is_some() {
            loop {
                std::thread::park();
            }
        }
        config::exit(self.exit as i32)
    }
}
