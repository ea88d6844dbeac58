#!/usr/bin/env bash
# Measures what the relays' copies cost, with one new lab for each rate:  run.sh PROGRAM RATE...
#
# It prints the rate that was carried, the violations, and [p50, p99] in ms until the payer is told "held" and
# "settled". Then come the CPU time per payment in microseconds, of the payer's gateway, the payee's, and all relays
# together. Last, a new gateway reads the payee's whole inbox, and it prints how many messages a second that gave.
set -euo pipefail
meridian=$(realpath "$1") seconds=10
shift
work=$(mktemp -d -p "${LABS:-/var/tmp}")
trap '"$meridian" lab down --dir "$work/lab" &>/dev/null || :; rm -r "$work"' EXIT
cd "$work"
printf 'account,member,opening_balance,overdraft_limit\n12,7,1000000000,0\n34,8,1000000000,0\n' > accounts.csv
lab() { "$meridian" lab "$@" --dir lab &>/dev/null; }

for rate; do
  lab up --accounts accounts.csv --iso20022
  sleep 1
  "$meridian" iso20022 bench --dir lab --seconds $seconds --rate "$rate" --json 2>/dev/null > result.json || :
  printf '%s %s cpu' "$rate" "$(jq -c '[.settled_per_s, .violations,
    (.ms | .payer_told_held, .payer_told_settled | [.p50, .p99] | map(. * 10 | round / 10))]' result.json)"
  for name in gateway-7a gateway-8a relay; do
    for pid in $(jq ".services | to_entries[] | select(.key | startswith(\"$name\")) | .value.pid" lab/state.json); do
      cat "/proc/$pid/stat"
    done | awk -v payments=$((rate * seconds)) '{ sum += $14 + $15 } END { printf " %d", sum * 1e4 / payments }'
  done
  lab kill gateway-8a
  lab start gateway-8a
  python3 - "$(jq -r '.gateways["8"][0]' lab/iso20022.json)" <<'END'
import http.client, json, sys, time
gateway, cursor, count, began = http.client.HTTPConnection(sys.argv[1]), "", 0, time.monotonic()
while True:
    gateway.request("GET", f"/iso/inbox?wait=1&after={cursor}")
    page = json.load(gateway.getresponse())
    if not page["messages"]:
        break
    cursor, count, took = page["next"], count + len(page["messages"]), time.monotonic() - began
print(f" backlog {count} at {count / took:.0f}/s")
END
  lab down
  rm -r lab
done
