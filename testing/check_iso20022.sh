#!/usr/bin/env bash
# Validates the ISO 20022 gateway's output, and our samples, against ISO's schemas:
#
#   testing/check_iso20022.sh SCHEMAS
#
# SCHEMAS is a folder with pacs.002.001.10.xsd and so on, from https://www.iso20022.org/. They are not ours
# to include, so CI does not run this. It needs xmllint (Debian: libxml2-utils).
#
# It runs the gateway's tests, which save every message that a gateway writes. With ISO20022_OUTPUT set, it
# only validates the messages in that folder.
set -euo pipefail
[[ $# = 1 && -d $1 ]] || { echo "usage: $0 FOLDER_OF_SCHEMAS" >&2; exit 2; }
command -v xmllint >/dev/null || { echo "this needs xmllint (Debian: libxml2-utils)" >&2; exit 2; }
schemas=$(realpath "$1")
output=$(realpath "${ISO20022_OUTPUT:-$(mktemp -d)}")
cd "$(dirname "$0")/.."
if [ -z "${ISO20022_OUTPUT:-}" ]; then
  trap 'rm -r "$output"' EXIT
  ISO20022_OUTPUT=$output ./test.sh iso20022
fi

validate() { # TYPE FOLDER
  local files
  mapfile -t files < <(grep -rlF "\"urn:iso:std:iso:20022:tech:xsd:$1\"" "$2")
  [ ${#files[@]} -gt 0 ] || { echo "$2 has no $1" >&2; return 1; }
  xmllint --quiet --noout --nonet --schema "$schemas/$1.xsd" "${files[@]}"
  echo "$1: ${#files[@]} valid in $2"
}
for type in pacs.002.001.10 pacs.004.001.10 camt.053.001.08 camt.054.001.08; do
  validate $type "$output"
done
for type in pacs.008.001.08 pacs.002.001.10 pacs.028.001.03 pacs.004.001.10 camt.056.001.08 camt.029.001.09; do
  validate $type crates/iso20022/samples
done
