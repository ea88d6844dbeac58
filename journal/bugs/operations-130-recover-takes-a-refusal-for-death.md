# operations-130: `recover` gave up a serving site whose nodes refused its certificate

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
The operator's certificate was revoked, the link was cut, and site A served alone. `recover --lost a` showed no warning, and a settled transfer was then unknown.

## Cause
Every error of a status request became "no answer", so every check passed. `restore` likewise took any failed greeting for a stopped node, and `recover` any failed probe for a machine out of reach.

## Fix
Each such search returns `config::Presence`: `Present`, `Absent` or `Unknown`, with no default and no conversion to `Option`. Only a refused or unroutable connection, a timeout of the connection itself, or another
authority's certificate is an absence. A survivor whose data directory is in use must give a status. `Unknown` stops both commands, unless `--stopped` names that lost machine.
The backup crate's `clippy.toml` bans `Result::ok`, `Result::unwrap_or_default` and `Path::exists`.

## Tests
`a_recovery_does_not_take_nodes_that_refuse_its_certificate_for_dead`, `a_recovery_does_not_take_running_survivors_whose_api_it_cannot_reach_for_dead`,
`a_restore_does_not_take_a_paused_node_for_a_stopped_one` and `a_lost_machine_that_the_shell_reaches_and_cannot_read_is_not_taken_for_a_dead_one`.

## Cost
A frozen survivor must be stopped by hand, and the refusal takes up to 13 s. A machine behind a firewall that drops packets still looks dead.
