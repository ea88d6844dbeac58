#!/bin/bash
# Fills a lab, and then times a start of all its nodes with each program: restart.sh ACCOUNTS RATE SECONDS PROGRAM...
set -u
accounts=$1 rate=$2 seconds=$3
shift 3
lab=$(mktemp -d)
"$1" bench --keep "$lab" --accounts "$accounts" --rate "$rate" --seconds "$seconds" --json 2>/dev/null |
    jq -c '{load_s, final_per_s, p50_ms, p99_ms, cpu_us_per_transfer, violations}'
for program in "$@"; do
    "$program" lab kill all --dir "$lab" >/dev/null 2>&1
    began=$(date +%s%3N)
    "$program" lab start all --dir "$lab" >/dev/null 2>&1
    started=$(date +%s%3N)
    "$program" transfer --debit 1 --credit 2 --amount 1 --id "$(cat /proc/sys/kernel/random/uuid)" \
        --cluster "$lab/lab.json" --timeout 60 --json 2>&1 | jq -r .outcome
    echo "$program: started in $((started - began)) ms, and answered in $(($(date +%s%3N) - began)) ms"
done
"$1" lab down --dir "$lab" >/dev/null 2>&1
rm -r "$lab"
