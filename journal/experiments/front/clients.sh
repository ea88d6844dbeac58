#!/usr/bin/env bash
# clients.sh PROGRAM timing | clients.sh PROGRAM SECONDS FACTOR DAY...   See README.md.
set -euo pipefail
here=$(realpath "$(dirname "$0")") program=$(realpath "$1") target=$PWD/target work=$(mktemp -d)
export ACCOUNTS=${ACCOUNTS:-200000}
trap '"$program" lab down --dir "$work/lab" >/dev/null 2>&1; rm -r "$work"' EXIT
{
  echo account,member,opening_balance,overdraft_limit
  seq "$ACCOUNTS" | awk '{ print $1 "," ($1 - 1) % 8 + 1 ",1000000000,0" }'
  echo "$((ACCOUNTS + 1)),9,0,0"
} >"$work/accounts.csv"
"$program" lab up --dir "$work/lab" --accounts "$work/accounts.csv" >/dev/null 2>&1
cd "$work/lab"
if [ "$2" = timing ]; then
  "$target/release/examples/timing"
  mapfile -t where < <(jq -r '(("a", "b") as $site | [.nodes[] | select(.site == $site).api] | join(",")),
    .ca, .members["1"].cert, .members["1"].key' lab.json)
  java -cp "$target/../clients/java/target/*:$target/../clients/java/target/lib/*" "$here/Timing.java" "${where[@]}"
  "$target/tools/python/bin/python" "$here/timing.py" "$program"
else
  for day in "${@:4}"; do "$target/traffic" . "$day" "$2" "$3"; done
fi
