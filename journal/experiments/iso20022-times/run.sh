#!/usr/bin/env bash
# Times payments through ISO 20022 gateways, with one new lab for each row:  run.sh PROGRAM [ROW...]
#
# A row is `direct`, a rate, `one-thread` (each gateway and relay on one core), or `no-disk` (the relays in
# /dev/shm). It prints the rate, the violations, [p50, p99] in ms until the payer is told "held", the payee has
# the message, the payee is told "settled" and the payer is, and then the CPU time per payment in microseconds.
set -euo pipefail
meridian=$(realpath "$1")
shift
[ $# -gt 0 ] || set -- direct 2000 no-disk one-thread 5000 10000
seconds=${SECONDS_EACH:-10}
work=$(mktemp -d -p "${LABS:-/var/tmp}") memory=$(mktemp -d -p /dev/shm)
trap '"$meridian" lab down --dir "$work/lab" &>/dev/null || :; rm -r "$work" "$memory"' EXIT
cd "$work"
printf 'account,member,opening_balance,overdraft_limit\n12,7,1000000000,0\n34,8,1000000000,0\n' > accounts.csv
lab() { "$meridian" lab "$@" --dir lab &>/dev/null; }
busy=(gateway-7a gateway-8a relay-a relay-b)

for row; do
  lab up --accounts accounts.csv --iso20022
  rate=2000 options=()
  case $row in
    direct) options=(--direct) ;;
    no-disk)
      lab wipe relays
      for site in a b; do ln -s "$(mktemp -d -p "$memory")" "lab/iso20022/relay-$site"; done
      lab start relays
      ;;
    one-thread)
      core=$(taskset -cp $$ | grep -oE '[0-9]+$')
      for name in "${busy[@]}"; do
        lab kill "$name"
        taskset -c $((core--)) "$meridian" lab start "$name" --dir lab >/dev/null
      done
      ;;
    *) rate=$row ;;
  esac
  sleep 1
  "$meridian" iso20022 bench --dir lab --seconds "$seconds" --rate "$rate" "${options[@]}" --json 2>/dev/null > result.json || :
  printf '%-10s %s ' "$row" "$(jq -c '[.settled_per_s, .violations, (.ms | .payer_told_held, .payee_has_it,
    .payee_told_settled, .payer_told_settled | [.p50, .p99] | map(. * 10 | round / 10))]' result.json)"
  for name in "${busy[@]}"; do
    awk -v payments=$((rate * seconds)) '{ printf "%d ", ($14 + $15) * 1e4 / payments }' \
      "/proc/$(jq ".services[\"$name\"].pid" lab/state.json)/stat"
  done
  echo
  lab down
  rm -r lab
done
