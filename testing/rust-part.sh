#!/usr/bin/env bash
# Runs a Rust test program if it belongs to a part of ./test.sh:  rust-part.sh PART PROGRAM [ARG...]
#
# ./test.sh has Cargo call this for every test program. Each program belongs to exactly one part.
set -euo pipefail

case $CARGO_MANIFEST_DIR:${2##*/} in
  */crates/meridian:processes-*) part=processes ;; # the program, on labs of real processes
  */testing/sim:meridian_sim-*) part=scripts ;;    # the simulator's scripts
  */testing/sim:simulator-*) part=seeds ;;         # its random runs, and its checks of itself
  */crates/core/*) part=core ;;                    # the crates that read no clock
  *) part=crates ;;                                # all others
esac
[ "$part" = "$1" ] || exit 0

echo "---- $CARGO_PKG_NAME: ${2##*/}"
if [ "$PARTS_AT_ONCE" != 1 ]; then
  # A node that gets no CPU for 130 ms is taken for dead. So the tests that cannot notice a delay
  # get only the cores that no lab wants, and the others start few threads.
  case $part in
    scripts | seeds | core) exec chrt --idle 0 "${@:2}" ;;
    crates) export RUST_TEST_THREADS=${RUST_TEST_THREADS:-$PARTS_AT_ONCE} ;;
  esac
fi
exec "${@:2}"
