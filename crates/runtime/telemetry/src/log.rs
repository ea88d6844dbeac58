//! The process's log. A line with an `event` field records a change in the cluster's state, and is
//! also kept in memory for the console.
//!
//! The console's timeline and `grep event=` therefore always agree. Programs depend on the events'
//! names, so the names must stay stable.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::io::{self, IsTerminal};
use std::sync::LazyLock;

use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use serde::Serialize;
use tracing::field::{Field, Visit};
use tracing::{Level, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer, fmt};

use crate::log_queue;

const DEFAULT_FILTER: &str = "info";
pub const LOG_FILTER_VARIABLE: &str = "MERIDIAN_LOG";
/// The target of the lines that record what an operator has done. No log level hides them.
pub const OPERATOR_TARGET: &str = "operator";
const EVENTS_KEPT: usize = 256;

static EVENTS: Mutex<VecDeque<Event>> = Mutex::new(VecDeque::new());

#[derive(Clone, Serialize)]
pub(crate) struct Event {
    at_ms: u64,
    level: &'static str,
    #[serde(flatten)]
    fields: BTreeMap<&'static str, String>,
}

impl Event {
    pub fn names_an_account(&self) -> bool {
        ["account", "debit", "credit"].iter().any(|field| self.fields.contains_key(field))
    }
}

/// Starts logging to stderr. Keep the returned guard until the process ends, because dropping it
/// flushes the last lines.
pub fn log_to_stderr(as_json: bool) -> impl Sized {
    let filter =
        EnvFilter::try_from_env(LOG_FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_FILTER.into());
    let operators = format!("{OPERATOR_TARGET}=info").parse().expect("the directive is valid");
    let filter = filter.add_directive(operators);
    let (writer, flush) = log_queue::start(io::stderr(), &log_queue::BACKLOG);
    let lines = fmt::layer().with_writer(move || writer.clone()).with_target(false);
    let lines = match as_json {
        true => lines.json().flatten_event(true).boxed(),
        false => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    let is_event =
        filter_fn(|line| line.fields().field("event").is_some()).with_max_level_hint(Level::INFO);
    tracing_subscriber::registry()
        .with(lines.with_filter(filter))
        .with(EventRecorder.with_filter(is_event))
        .init();
    flush
}

/// Returns the events since the Unix time `second`, oldest first.
pub(crate) fn events_since(second: u64) -> Vec<Event> {
    EVENTS.lock().iter().filter(|event| event.at_ms / 1_000 >= second).cloned().collect()
}

struct EventRecorder;

impl<S: Subscriber> Layer<S> for EventRecorder {
    fn on_event(&self, line: &tracing::Event<'_>, _: Context<'_, S>) {
        static COUNTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
            register_int_counter_vec!(
                "meridian_events_total",
                "Events in this node's log.",
                &["event"]
            )
            .expect("the name is unique")
        });
        let (at_ms, level) =
            (crate::unix_time().as_millis() as u64, line.metadata().level().as_str());
        let mut event = Event { at_ms, level, fields: BTreeMap::new() };
        line.record(&mut event);
        COUNTS.with_label_values(&[event.fields.get("event").map_or("", String::as_str)]).inc();
        let mut events = EVENTS.lock();
        if events.len() == EVENTS_KEPT {
            events.pop_front();
        }
        events.push_back(event);
    }
}

impl Visit for Event {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.fields.insert(field.name(), value.to_owned());
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.fields.insert(field.name(), format!("{value:?}"));
    }
}
