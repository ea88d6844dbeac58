#!/usr/bin/env bash
# Makes a release for this machine's architecture, in a new folder:  deploy/release.sh FOLDER
#
# It needs what ./test.sh needs, and Debian's binutils and dpkg-dev. docs/deployment.md lists the files.
#
#   MERIDIAN=FILE       package this program as the server, and do not build one
#   MERIDIAN_LAB=FILE   the same for the program that has the test tools too
set -euo pipefail
umask 022

fail() {
  echo "$1" >&2
  exit 2
}

[[ $# = 1 && $1 != -* ]] || fail "usage: deploy/release.sh FOLDER"
[ ! -e "$1" ] || fail "$1 exists already; name a new folder"
for tool in cargo objcopy dpkg-deb dpkg-shlibdeps python3 mvn xz; do
  command -v "$tool" >/dev/null || fail "this machine lacks $tool"
done
folder=$(realpath --canonicalize-missing "$1")
[ -z "${MERIDIAN:-}" ] || MERIDIAN=$(realpath "$MERIDIAN")
[ -z "${MERIDIAN_LAB:-}" ] || MERIDIAN_LAB=$(realpath "$MERIDIAN_LAB")
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# build NAME [OPTION]: prints the program's path. --workspace would compile in the simulator's switches for
# the safety rules.
build() {
  cargo build --release --locked "${@:2}" >&2 &&
    cp "${CARGO_TARGET_DIR:-target}/release/meridian" "$work/$1" && echo "$work/$1"
}
[ -n "${MERIDIAN:-}" ] || MERIDIAN=$(build server --no-default-features)
[ -n "${MERIDIAN_LAB:-}" ] || MERIDIAN_LAB=$(build lab)

out=$work/out
mkdir "$out"
version=$("$MERIDIAN" --version | awk 'NR == 1 { print $2 }')
program=$out/meridian-$version-$(uname -m)

# copy FOLDER PATH...: copies paths of the checkout, without what builds have left in them.
copy() {
  mkdir -p "$1"
  tar --exclude target --exclude __pycache__ -c "${@:2}" | tar -x --no-same-owner --no-same-permissions -C "$1"
}

split_program() {
  objcopy --only-keep-debug --compress-debug-sections "$MERIDIAN" "$program.debug"
  objcopy --strip-all --add-gnu-debuglink="$program.debug" "$MERIDIAN" "$program"
  chmod 644 "$program.debug"
  objcopy --strip-all "$MERIDIAN_LAB" "$out/meridian-lab-$version-$(uname -m)"
}

# The package neither starts nor restarts a node, because machines must be upgraded in a set order.
# Its revision is the time, so that apt takes a later build of the same version for an upgrade.
package_for_debian() {
  local root=$work/debian/meridian libraries
  install -D -m 755 "$program" "$root/usr/bin/meridian"
  install -D -m 755 deploy/debian/preinst "$root/DEBIAN/preinst"
  install -D -m 644 LICENSE "$root/usr/share/doc/meridian/copyright"
  copy "$root/usr/share/meridian" monitoring proto docs ./*.md LICENSE deploy/meridian.service \
    clients/*/README.md
  mkdir -p "$root/usr/share/bash-completion/completions"
  "$program" completions bash >"$root/usr/share/bash-completion/completions/meridian"
  echo "Source: meridian" >"$work/debian/control"
  libraries=$(cd "$work" && dpkg-shlibdeps -O debian/meridian/usr/bin/meridian)
  cat deploy/debian/control - >"$root/DEBIAN/control" <<END
Version: $version-$(date -u +%Y%m%d.%H%M%S)
Architecture: $(dpkg --print-architecture)
Depends: ${libraries#*=}, passwd
Installed-Size: $(du -sk "$root" | cut -f 1)
END
  dpkg-deb --root-owner-group --build "$root" "$out"
}

package_python_client() {
  python3 -m venv "$work/venv"
  "$work/venv/bin/pip" install --quiet --disable-pip-version-check -c testing/e2e/requirements.txt build
  "$work/venv/bin/python" -m build --outdir "$out" clients/python
}

package_java_client() {
  local jar
  copy "$work/java" clients/java proto
  mvn --batch-mode --quiet -Dmaven.test.skip=true -f "$work/java/clients/java" package
  jar=$(basename "$work"/java/clients/java/target/*.jar)
  cp "$work/java/clients/java/target/$jar" "$out"
  cp clients/java/pom.xml "$out/${jar%.jar}.pom"
}

# The client, and the crates of ours that it links. They inherit settings from the workspace's manifest.
package_rust_client() {
  local name=meridian-client-rust-$version crates
  cargo tree --locked --package meridian-client --edges normal,build --prefix none >"$work/tree"
  mapfile -t crates < <(sed -n 's|.*(\(/[^)]*\)).*|\1|p' "$work/tree" | sort -u |
    xargs -d '\n' realpath --relative-to=.)
  copy "$work/$name" Cargo.toml LICENSE proto "${crates[@]}"
  tar --sort=name --owner=0 --group=0 -czf "$out/$name.tar.gz" -C "$work" "$name"
}

split_program
package_for_debian
package_python_client
package_java_client
package_rust_client
(cd "$out" && sha256sum -- * >"$work/SHA256SUMS" && mv "$work/SHA256SUMS" .)
mkdir -p "$(dirname "$folder")"
mv "$out" "$folder"
ls -l "$folder"
