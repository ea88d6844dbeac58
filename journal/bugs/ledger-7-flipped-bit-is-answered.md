# ledger-7: A node with one flipped bit in a balance answers from it

**Status:** Partly fixed. Checks follow a call from the client to the log, through its execution, and back to the client. A flip after the last check can still reach a client, and no fix is possible.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

One bit of a balance was flipped in a follower's memory. Three seconds later it still reported the wrong balance. It then answered `settled` for a transfer that
every other node declined, and only afterwards halted.

## Cause

A replica answers from its own second pass, and its digest is compared with the others' later. A read is never compared with anything.

## Fix

Each row has a 64-bit check value, which is tested whenever the row is read or changed, or passed over in a search. A mismatch halts the node before it sends anything
that came from the row. The value is not stored on disk.

The balance enters the check value as a multiple, so a posting adds the same multiple of its amount, and never seals the balance that it has computed. A bit that flips in that computation halts the node
before it answers. A flipped control byte in the hash index made an account seem unknown, so a miss is now confirmed in a second index.

A transfer gets a check value as the API submits it, which the leader compares with the bytes of the encoded entry. On a mismatch the leader drops the entry's commands, and the gateways resend them.
It does not halt, because the corrupt machine may be the gateway. Keeping the value in `Transfer`'s padding would start it a little earlier, but every decoding would pay for it.

A committed entry, and each message between partitions, gets a checksum when it is made. A pass compares them again before it sends or answers anything, so an amount that flips there is never shown.
The tests are `an_amount_that_flips_in_a_committed_entry_stops_the_next_pass` and `a_bit_that_flips_in_a_message_stops_the_pass_that_uses_it`. A message is hashed two or three times instead of once, and an entry five times.

A row's check value follows the amount that is posted, so an amount that flipped at that moment went unnoticed. Each pass now ends with control totals. The table adds up the changes that were made, a second walk over the sealed
entry and messages takes off those that were due, and the table counts as corrupt unless nothing is left. The second pass's answers and verdicts are compared in the same walk.

Every call and every command now has a check value, and not only transfers. So has each request to a replica and its response, which a receiver drops on a mismatch. What waits in a gateway, and each reply until the API's thread
takes it, is `Sealed`: it cannot be read without a comparison, and a mismatch stops the process. These values come from `Serialize`, so a new field is covered without any further code.

A reply now stays sealed until the API encodes it, and so does each transfer and result that waits in a batch. The disk's threads seal what they have read. A page, a lookup, a later step and a member's own change
are sealed whole between two responses, flags included. A chain's lists are not, since hashing them for each response would take a time that grows with its square.
The tests are `a_transfer_that_has_changed_while_it_waited_for_its_turn_is_not_started` and `a_page_whose_cursor_has_changed_while_it_waited_is_not_given`. Speed was not measured.

Who has asked, and where the reply goes, are now covered too: the caller on its way to the gateway and while its call waits, an operator's mandate, a reply's tag, and the slot of its responder.
The tests are `a_call_whose_caller_has_changed_while_it_waited_does_not_go_on` and `no_flipped_bit_in_a_calls_id_sends_its_reply_to_another_caller`.

**What is left.** A request and its answer pass through these without a check value.

| Where | What a flip can do | Why it is open |
|---|---|---|
| The bytes between TLS and the parser, and between the encoder and TLS, if the client sends no checksum | Move the wrong money, or change an answer | Only the client can say what it sent: see [decision 1122](../decisions/1122-checksums-from-the-client-to-the-parser.md) |
| A value while a thread computes with it, and the one comparison with a limit | Give a wrong answer before the node halts | No fix is possible on one node |
| A connection's stream numbers, an operator's name and roles there, pointers, and the program's own code | Misdirect a reply, or misjudge an operator's call | Much of it is in libraries. No test shows it |

These were once in that table. Each test fails without its check. Speed was not measured. A transfer's gateway hashes some tens of bytes about fifteen more times for each response.

| What | How | Test |
|---|---|---|
| A chain's indexes, a call's flags, and the copy of an operator's call | They are sealed between two responses. A chain's lists are left out, so the work stays linear | `a_chain_whose_index_has_changed_while_it_waited_gives_no_reply`, `a_call_whose_flags_have_changed_while_it_waited_is_not_refused` |
| The call that a transfer's command names | It is part of the batch's sum. We had thought that this needs a new protocol, but the encoder can subtract that part and the decoder add it again | `a_transfer_that_names_another_call_is_noticed_on_either_side_of_the_wire` |
| A scan that waits for the disk | It is sealed until a thread runs it, without what it shares | `a_scan_that_has_changed_while_it_waited_is_not_run` |
| Which stage each transfer of a chain is in | Each is sealed with its answer. A flip could let a transfer overtake another | `a_chain_with_a_transfer_whose_stage_has_changed_is_not_logged` |
| The state of an admin call, a funding or a proposal, and the places of a batch's openings | They are sealed between two responses | `an_admin_call_whose_state_has_changed_while_it_waited_does_not_go_on`, `a_proposal_whose_voters_have_changed_while_it_waited_is_not_logged` |
| The revoked voters that an operator's call has met | They are sealed | `no_approval_is_sought_once_the_revoked_voters_have_changed` |
| The bytes of a request and of its answer | The three clients send a checksum, and demand one | `a_flipped_amount_time_or_cursor_is_not_believed`, `a_flipped_request_or_answer_in_json_is_not_believed` |
| The audit entries and cut-offs in memory, which a waiting scan shares with its partition | Each is sealed by itself, so a scan hashes only what it shows | `a_cutoff_that_has_changed_while_its_scan_waited_is_not_shown`, `a_cutoff_in_which_a_bit_has_flipped_is_not_shown` |
| A connection's caller | It is sealed once the connection is admitted | `a_connection_whose_caller_has_changed_acts_for_nobody` |

[We tried](../experiments/two-replicas-answer/README.md) to have a second replica confirm each balance, and busy accounts could then hardly be read. Not even that would close the gap.
A member that sends the amount 3, and one that sends 1 without a checksum, and whose bit flips before the first check, leave every node in the same state. Likewise a reply can be corrupted after its last check.
Only a client that signed its requests and asked two nodes could tell.

## Tests

- The scripts `node_with_a_corrupt_balance_does_not_report_it` and `node_with_a_corrupt_balance_decides_no_transfer_from_it` each failed 6 of 6 runs without the fix.
- `any_flipped_bit_in_a_row_is_found_when_the_row_is_read_or_changed` and `a_row_with_a_corrupt_id_is_not_lost_unnoticed_when_the_index_grows` failed without it.
- The earlier scripts of corrupt balances now give the row a check value that fits, so that they still test the replicas' comparison.
- `node_that_has_computed_a_wrong_balance_does_not_report_it`, `a_bit_that_flips_while_a_balance_is_computed_is_found_at_once` and `an_account_that_the_index_has_lost_is_not_taken_for_unknown` failed without the later fixes.
- `node_that_has_posted_a_corrupt_amount_does_not_report_the_balance` passes. It now makes its wrong balance by a posting. It used to write the balance and a fitting check value directly,
  which no single flip can do any more. That form is `node_whose_wrong_balance_fits_its_check_value_does_not_report_it`, and is still expected to fail.
- `an_amount_that_flips_as_it_is_posted_stops_the_pass_that_posts_it`, `a_debit_an_answer_and_the_verdicts_must_all_agree`, `funding_that_is_corrupted_before_it_is_logged_moves_no_other_amount`,
  `balance_that_is_corrupted_on_its_way_to_the_gateway_is_not_reported` and `a_reply_that_has_changed_while_it_waited_is_not_given` test the last additions.
- `transfer_that_is_corrupted_before_it_is_logged_moves_no_money` failed until transfers had check values.

In the reproduction on processes, the node now halts without an answer to either call.

## Cost

A row has 48 bytes in place of 40, which is 240 MB more at 30 million accounts, by calculation. The second index takes 170 to 340 MB more, and doubles the work of indexing at a start or an opening. No format changed. Speed was not measured.

## Review
A second model read every path that writes a row, which are an opening, a posting, a change, a funding, a checkpoint's load, a restore and the table's growth, and found none that
leaves a stale check value. The dedup window now has check values too: see ledger-10.

A later review read the four places that change a balance, which are a debit, a credit, a funding and a restore. Each announces its exact change, even at the limits of the range, so none halts a sound node.

A later reviewing model compared the moved tests with their originals. `node_that_has_computed_a_wrong_balance_does_not_report_it` kept its name but got a milder fault, a bit that flips while the balance is computed.
Its original fault is not fixed. It is `node_whose_wrong_balance_fits_its_check_value_does_not_report_it`, with the same steps, and is still expected to fail. `receipt_that_is_corrupted_after_its_check_does_not_stop_a_restart` moved unchanged.
