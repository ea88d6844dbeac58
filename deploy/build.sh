#!/usr/bin/env bash
# Builds the program of a release, guided by a profile, and prints its path:  deploy/build.sh
#
# It builds twice. The first program counts its branches while it serves a few labs, and the second is laid
# out for those counts. The source is the same, so only the speed differs from the server that deploy/release.sh builds.
# It needs `rustup component add llvm-tools`, and about eight cores for the labs.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
profdata=$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata
if [ ! -x "$profdata" ]; then
  echo "this toolchain lacks llvm-profdata; run: rustup component add llvm-tools" >&2
  exit 2
fi
target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")/guided
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT

# With --target, the flags do not reach build scripts. --workspace would compile in the simulator's switches
# for the safety rules. Counters that live in a file cannot have LLVM's profiles of values.
build() {
  RUSTFLAGS="${RUSTFLAGS:-} -C llvm-args=-disable-vp $2" \
    cargo build --release --locked --no-default-features --target "$host" --target-dir "$target/$1" >&2
  echo "$target/$1/$host/release/meridian"
}

# A lab's nodes are killed, so `%c` keeps their counters in the files at all times. A run may miss its
# targets for speed, but must not fail.
train() {
  echo "training: meridian $*" >&2
  LLVM_PROFILE_FILE="$counts/%p%c.profraw" "$counting" "$@" --json --seed 1 --accounts 300000 \
    >"$counts/figures.json" 2>"$counts/errors" || true
  if ! python3 -c 'import json, sys; it = json.load(sys.stdin); sys.exit(it["violations"] or bool(it["failures"]))' \
    <"$counts/figures.json"; then
    tail -n 5 "$counts/errors" "$counts/figures.json" >&2
    exit 2
  fi
}

# The server has no test tools, and finds them on the path.
cargo build --release --locked >&2
mkdir "$counts/tools" && ln -s "${target%/*}/release/meridian" "$counts/tools/meridian-lab"
PATH=$counts/tools:$PATH

counting=$(build counting "-C profile-generate -C llvm-args=-runtime-counter-relocation")
train bench --confirmed --rate 6000 --seconds 8
train bench --confirmed --rate 3000 --seconds 5 --protocol http
train bench --rate 20000 --seconds 8
train bench --rate 8000 --seconds 4 --protocol http --batch 10
# Code that no lab has run is built to be small, and catching up must be fast too.
train drill rejoin --rate 15000 --seconds 5 --behind 150000

# Cargo builds again if a flag changes, and not if a file does that a flag names.
"$profdata" merge --output "$counts/merged" "$counts"/*.profraw
profile=$target/$(sha256sum <"$counts/merged" | cut -c -16).profdata
mv "$counts/merged" "$profile"
build final "-C profile-use=$profile"
