#!/bin/bash
# usage: run.sh PROGRAM OUT DRILL_ARGUMENTS...
# Traces a drill until eight seconds after the site is back. It stops the drill there, so no answer is checked.
program=$1 out=$2 lab=$2.lab
shift 2
# shellcheck disable=SC2094 # The inner shell only names its own file after this one.
python3 "$(dirname "$0")/trace.py" "$lab" bash -c 'echo $$ >"$0.pid"; exec "$@"' "$out" "$program" drill "$@" --keep "$lab" >"$out" 2>&1 &
until grep -A999 -m1 'to catch up' "$out" 2>/dev/null | grep -q ' normal$' || ! kill -0 $! 2>/dev/null; do sleep 1; done
sleep 8
kill "$(cat "$out.pid")"
wait
"$program" lab down --dir "$lab" >/dev/null 2>&1
cp -R "$lab/logs" "$out.logs"
rm -rf "$lab"
