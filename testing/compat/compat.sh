#!/usr/bin/env bash
# Checks that two consecutive releases work together:  compat.sh FOLDER_OF_THIS_BUILD WORK_FOLDER
# `./test.sh compat` runs it. README.md, beside it, says which two they are.
set -euo pipefail
cd "$(dirname "$0")/../.."
this=$1 work=$2
PATCH=testing/compat/ungated.patch
SEEDS=48

# build NAME [PATCH]: builds the source on standard input, and keeps its two programs in the folder NAME. A copy of
# this build spares it the dependencies, which have the same features only if a test is selected too.
build() {
  local built=$work/target/debug
  rm -rf "$work/source" && mkdir -p "$work/source" "$work/$1"
  tar --extract --touch -C "$work/source"
  [ $# = 1 ] || GIT_CEILING_DIRECTORIES=$work git -C "$work/source" apply "$PWD/$2"
  if [ ! -e "$built" ]; then
    mkdir -p "$built" && cp -a "$this"/{deps,build,.fingerprint} "$built"
  fi
  (cd "$work/source" && CARGO_TARGET_DIR=$work/target cargo build --workspace --locked --bins --test command_line)
  cp "$built"/{meridian,meridian-sim} "$work/$1"
}

# The older release reads what the newer sends and stores in so many simulated runs.
compare_samples() {
  rm -rf "$work/samples" && mkdir "$work/samples"
  "$newer/meridian-sim" --payments --seeds "$1" --write-samples "$work/samples" | tail --lines 1 &&
    "$older/meridian-sim" --read-samples "$work/samples"
}

# Both real programs serve together. A busy machine may miss the drill's limits on time, so those are only shown.
drill() {
  "$older/meridian" drill rolling-upgrade --newer "$newer/meridian" --rate 1000 --accounts 5000 --seconds 1 \
    --json >"$work/drill.json" 2>"$work/drill.log" || true
  jq --raw-output '.message // empty, .failures[]?, .missed[]?' "$work/drill.json"
  jq --exit-status '.violations == 0 and .failures == []' "$work/drill.json" >/dev/null
}

# Two machines get the newer release before the ledger's first transfer, and first differ from the older at a cut-off.
# They must halt although they agree and one of them leads, and the older release must go on with their disks.
contain_a_mistake() (
  lab=$work/lab
  export MERIDIAN_CLUSTER=$lab/lab.json
  rm -rf "$lab" && trap '"$older/meridian" lab down --dir "$lab" && rm -r "$lab"' EXIT
  "$older/meridian" lab up --dir "$lab"
  for name in a1 a2; do
    "$older/meridian" lab stop $name --dir "$lab"
    UNGATED=cut-offs "$newer/meridian" lab start $name --dir "$lab"
  done
  "$older/meridian" lab up --dir "$lab" --sample 10
  await is_led_by_the_newer
  "$older/meridian" cutoff take
  await grep --quiet "differs from the older release's" "$lab"/logs/a[12].log
  for name in a1 a2; do "$older/meridian" lab kill $name --dir "$lab"; done
  if grep "may be corrupt" "$lab"/logs/{a3,b?}.log; then exit 1; fi
  "$older/meridian" lab up --dir "$lab"
  "$older/meridian" verify
)

is_led_by_the_newer() {
  "$older/meridian" status --json | jq --exit-status 'any(.partitions[].leader; . == "a1" or . == "a2")' >/dev/null
}

await() {
  for _ in {1..120}; do
    if "$@"; then return; fi
    sleep 0.5
  done
  echo "Gave up waiting for: $*" && return 1
}

# must_catch CHANGE COMPLAINT CHECK...: the check must fail, with that complaint, if the change has no gate.
must_catch() {
  local output
  if output=$(UNGATED=$1 "${@:3}" 2>&1) || ! grep --quiet --extended-regexp "$2" <<<"$output"; then
    printf '%s\nThe ungated change to %s was not caught.\n' "$output" "$1"
    return 1
  fi
  echo "The ungated change to $1 was caught."
}

older=$work/older newer=$this
git archive "$(<testing/frozen/RELEASED)" | build older
compare_samples $SEEDS
drill

# The same checks must fail for a build that has mistakes planted in it.
newer=$work/planted
git ls-files -z --cached --others --exclude-standard | tar --create --null --ignore-failed-read -T - |
  build planted $PATCH
contain_a_mistake
must_catch entries "has an entry of version" compare_samples 1
must_catch records "differs from the one in its log" compare_samples 1
must_catch receipts "differs from the one in its log" compare_samples 1
must_catch checkpoints "the checkpoint differs" compare_samples 1
must_catch frames "still waiting for" drill
must_catch segments "run the release that wrote it" drill
rm -r "$work/samples"
