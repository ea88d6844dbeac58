# Other rules for the clocks

Each patch makes one expected failure pass, and breaks a test in which the nodes have the same readings. Run `cargo test --workspace --lib clocks::`.

| Patch | It cures | It breaks |
|---|---|---|
| `doubt-from-the-last-logged-time.patch` | [ledger-192](../../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md) | `a_witness_that_starts_with_the_time_of_the_last_stop_delays_nothing`, where times are a day early, and five more tests |
| `never-follow-a-leap.patch` | [ledger-442](../../bugs/ledger-442-small-jumps-pass-the-promised-200-ms.md) | `clocks_that_all_start_a_little_behind_and_are_set_right_give_the_right_time_in_the_end`, where right clocks give times that are 900 ms early for ever |
| `a-limit-to-a-clocks-rate.patch` | [ledger-704](../../bugs/ledger-704-a-suspended-witness-stops-holds.md) | `a_lone_site_whose_clocks_race_without_a_gap_decides_no_deadline`, where times are 3,000 ms ahead without a doubt |
