#!/usr/bin/env bash
# Upgrades release 9's two relays and its gateways to five relays, under mixed payments:  upgrade.sh OLD NEW
#
# It prints the run's violations and outcomes, and each relay's count of bytes. Those differ by 200 for each
# repeat of a recall that only some relays heard.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2")
work=$(mktemp -d -p "${LABS:-/var/tmp}")
trap '"$new" lab down --dir "$work/lab" &>/dev/null || :; rm -r "$work"' EXIT
cd "$work"
printf 'account,member,opening_balance,overdraft_limit\n12,7,1000000000,0\n34,8,1000000000,0\n' > accounts.csv
"$old" lab up --dir lab --accounts accounts.csv --iso20022 >/dev/null
"$old" iso20022 bench --dir lab --mixed --rate 100 --seconds 40 --json 2>/dev/null > result.json &
sleep 5

jq '(.relays | map(sub("\\.1:"; ".101:"))) as $second | .second_relays = $second
  | .far_relay = ($second[0] | sub("\\.200\\."; ".202."))' lab/iso20022.json > settings
mv settings lab/iso20022.json
for name in relay-a2 relay-b2 relay-far relay-a relay-b gateway-{7,8}{a,b}; do
  "$new" lab kill "$name" --dir lab >/dev/null
  "$new" lab start "$name" --dir lab >/dev/null
  sleep 2
done

wait
jq -c '{violations, outcomes, returns, stand_ins, recalls}' result.json
for relay in $(jq -r '.relays[], .second_relays[], .far_relay' lab/iso20022.json); do
  curl -sS --cacert lab/ca.pem --cert lab/operator/relay.pem --key lab/operator/relay.key "https://$relay/v1/status" |
    jq -c '[.used_bytes, [.peers[].behind_ms]]'
done
