//! Tests that drive the real program from outside, as seven processes with sockets, TLS and fsyncs.
//!
//! They check the answers and that service resumes, but never the speed, so they also pass on a
//! small machine.

mod admin;
mod authority;
mod backup_history;
mod backups;
mod berths;
mod caps;
mod certificates;
mod cleanup;
mod clocks;
mod connection;
mod doctor;
mod drills;
#[path = "../../../runtime/api/tests/api/fake.rs"]
mod fake;
mod false_witness;
mod frozen;
mod full_disks;
mod full_size;
mod full_witness;
mod fuzzing;
mod harness;
mod holds;
mod hosts;
mod impostor;
mod kills;
mod ledger_change;
mod lineage;
mod lone_site;
mod losses;
mod machines;
mod maintenance;
mod marks;
mod member_commands;
mod mistakes;
mod monitoring;
mod moved_ledger;
mod old_history;
mod openapi;
mod openapi_client;
mod operators;
mod payments;
mod peer_port;
mod proved_losses;
mod queries;
mod recovery;
mod recovery_by_shell;
mod recovery_with_standby;
mod restrictions;
mod revocation;
mod scale;
mod seals;
mod sentinel;
mod settlement;
mod slow_links;
mod standby;
mod standby_by_shell;
mod stopped_debits;
mod stored_policy;
mod successors;
mod supersession;
mod unpaid;
mod upgrade;
mod verify;
mod vouch;
mod workloads;

use ::api;
