#!/usr/bin/env bash
# Runs one `meridian bench` or `meridian drill`, and prints its figures on a single line. If the run
# does not pass, the end of its error output and the nodes' commonest warnings come first.
#
#   testing/measure.sh target/release/meridian drill site-loss --site a
#
# The exit status is the run's. The lab is deleted afterwards. The script needs jq.
set -u
program=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

"$program" "$@" --json --keep "$work/lab" >"$work/figures.json" 2>"$work/errors"
status=$?

if [ "$status" != 0 ]; then
    tail -n 2 "$work/errors" | cut -c -200
    grep -hE 'WARN|ERROR|panicked' "$work"/lab/logs/*.log | grep -vE 'cannot reach|WARN lost ' |
        sed -E 's/[0-9]+/N/g; s/^[-N:.TZ ]+//' |
        cut -c -130 | sort | uniq -c | sort -rn | head -n 4
fi
printf '%s: exit=%s wall_s=%s ' "$*" "$status" "$SECONDS"
jq -r '
    (if .violations == 0 then del(.verdict) else . end)
    | del(.generators, .transfers, .offered_per_s, .declined_share, .hot_debit_share,
          .hot_credit_share, .p50_ms_by_10s, .resubmissions, .resubmission_p99_ms, .sent_late_p99_ms,
          .events, .recoveries, .threads)
    | walk(if type == "number" then (. * 100 | round) / 100 else . end)
    | [to_entries[] | select(.value != null) | "\(.key)=\(.value | tojson | .[:600])"]
    | join(" ")' "$work/figures.json"
exit "$status"
