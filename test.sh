#!/usr/bin/env bash
# Runs every test, or the parts that are named:  ./test.sh [PART...]
#
# Libraries are installed under target/, never into the system. A missing program stops the run before
# it starts, and is named. Nothing is ever skipped.
set -euo pipefail
cd "$(dirname "$0")"

PARTS=(rust python java guide alerts console audit)
TOOLS=$PWD/target/tools

# Each part has two functions: needs_PART names the programs that it needs, and test_PART runs it.

needs_rust() {
  need "Rust, from rustup" cargo --version
  need "a C compiler (Debian: gcc)" cc --version
}

test_rust() {
  cargo test --workspace --locked
}

needs_python() {
  needs_lab
}

test_python() {
  prepare_lab
  python -m pip install --quiet ./clients/python
  python -m ruff check .
  python -m ruff format --check .
  python -m pytest clients/python/tests
  python -m pytest tests/test_examples.py -k python
}

needs_java() {
  needs_lab
  need "a JDK, 17 or later (Debian: openjdk-17-jdk-headless)" javac --release 17 --version
  need "Maven (Debian: maven)" mvn --version
}

test_java() {
  prepare_lab
  mvn --batch-mode --no-transfer-progress -Dmaven.repo.local="$TOOLS/maven" -f clients/java clean install
  python -m pytest tests/test_examples.py -k java
}

needs_guide() {
  needs_lab
  need "curl (Debian: curl)" curl --version
  need "jq (Debian: jq)" jq --version
}

test_guide() {
  prepare_lab
  python -m pytest tests/test_guide.py
}

needs_alerts() {
  need "promtool (Debian 12: prometheus; later: promtool)" promtool --version
}

test_alerts() {
  promtool check config --syntax-only monitoring/prometheus.yml
  promtool check rules --lint-fatal monitoring/alerts.yml
  promtool test rules monitoring/alerts.test.yml
}

needs_console() {
  needs_lab
  need "Chromium, on the PATH or named in CHROMIUM (Debian: chromium)" "${CHROMIUM:-chromium}" --version
}

test_console() {
  prepare_lab
  python -m pytest tests/test_console.py
}

needs_audit() {
  need "Go 1.25 or later, from go.dev" go -C audit list -m
}

# A run of it takes half an hour and 6 GB: see audit/README.md.
test_audit() {
  GOMODCACHE=$TOOLS/go go -C audit vet -modcacherw .
  gofmt -d audit | (! grep .)
}

missing=()

# need WHAT COMMAND...: WHAT is missing unless COMMAND succeeds.
need() {
  "${@:2}" >/dev/null 2>&1 || missing+=("$1")
}

# Sets MERIDIAN to the program under test, unless the caller has.
build_meridian() {
  [ -z "${MERIDIAN:-}" ] || return 0
  cargo build --workspace --locked
  MERIDIAN=$(realpath "${CARGO_TARGET_DIR:-target}/debug/meridian")
  export MERIDIAN
}

needs_lab() {
  [ -n "${MERIDIAN:-}" ] || needs_rust
  need "Python 3.11 or later, with venv (Debian: python3-venv)" \
    python3 -c 'import ensurepip, sys; assert sys.version_info >= (3, 11)'
}

# For the tests in tests/, which drive a lab from outside: the program, and a `python` that has pytest.
prepare_lab() {
  build_meridian
  [ -e "$TOOLS/python/bin/pip" ] || python3 -m venv "$TOOLS/python"
  export PATH=$TOOLS/python/bin:$PATH PIP_CACHE_DIR=$TOOLS/pip PIP_DISABLE_PIP_VERSION_CHECK=1
  python -m pip install --quiet -r tests/requirements.txt
}

[ $# -gt 0 ] || set -- "${PARTS[@]}"
for part; do
  [[ " ${PARTS[*]} " == *" $part "* ]] || { echo "usage: ./test.sh [PART...]; the parts: ${PARTS[*]}" >&2; exit 2; }
  "needs_$part"
done
if [ ${#missing[@]} -gt 0 ]; then
  echo "No test was run, because this machine lacks:" >&2
  printf '  %s\n' "${missing[@]}" | sort -u >&2
  echo "Install them, or name the parts that you can run: ${PARTS[*]}" >&2
  exit 2
fi
mkdir -p "$TOOLS"
for part; do
  echo "==== $part"
  "test_$part"
done
echo "==== passed: $*"
