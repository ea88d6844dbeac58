//! How a run fails. A failed check unwinds the stack to [`crate::Plan::run`], which reports it.

use std::any::Any;
use std::{fmt, panic};

use serde::Serialize;

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct Failure {
    pub kind: Kind,
    pub message: String,
    /// Whether a script's own expectation failed, and not a check that every run has.
    #[serde(skip)]
    pub(crate) is_of_script: bool,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A safety property was violated.
    Unsafe,
    /// One of the protocol's invariants was broken, but no promise was broken in this run.
    Breach,
    /// A liveness property was violated: something that must happen did not.
    Stuck,
    /// A script did not reach the state that it is meant to test, so the run proves nothing.
    SetupFailed,
    /// An assertion failed, in a node or in the simulator.
    Panic,
}

impl Failure {
    #[track_caller]
    pub(crate) fn raise(kind: Kind, message: String) -> ! {
        let is_of_script = panic::Location::caller().file().contains("src/scripts/");
        panic::resume_unwind(Box::new(Self { kind, message, is_of_script }))
    }

    pub(crate) fn from_unwind(payload: Box<dyn Any + Send>) -> Self {
        payload.downcast().map(|failure| *failure).unwrap_or_else(|payload| {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
            Self { kind: Kind::Panic, message: text.to_owned(), is_of_script: false }
        })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            Kind::Unsafe => "unsafe",
            Kind::Breach => "broken invariant",
            Kind::Stuck => "stuck",
            Kind::SetupFailed => "the script's setup failed",
            Kind::Panic => "panic",
        };
        write!(formatter, "{kind}: {}", self.message)
    }
}

/// Ends the run with a failure of the given kind.
macro_rules! fail {
    ($kind:ident, $($message:tt)+) => {
        $crate::failure::Failure::raise($crate::failure::Kind::$kind, format!($($message)+))
    };
}

/// Ends the run as unsafe unless the condition holds.
macro_rules! check {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::failure::fail!(Unsafe, $($message)+)
        }
    };
}

pub(crate) use {check, fail};
