"""deploy/release.sh makes files that work outside the checkout."""

import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def run(*words: object, cwd: Path) -> str:
    return subprocess.run(
        list(map(str, words)), cwd=cwd, check=True, text=True, stdout=subprocess.PIPE
    ).stdout


def only(folder: Path, pattern: str) -> Path:
    (found,) = folder.glob(pattern)
    return found


@pytest.fixture(scope="module")
def release(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("release") / "a release"
    run("deploy/release.sh", folder, cwd=ROOT)
    return folder


def install(release: Path, root: Path) -> subprocess.CompletedProcess[str]:
    """Installs into an empty tree, which lacks the C library and a shell."""
    (root / "var/lib/dpkg").mkdir(parents=True, exist_ok=True)
    forced = "--force-not-root,depends,script-chrootless,bad-path"
    words = ["dpkg", f"--root={root}", "--log=/dev/null", forced, "--install", str(only(release, "*.deb"))]
    return subprocess.run(words, check=False, text=True, capture_output=True)


def test_every_file_has_its_checksum(release: Path) -> None:
    checked = run("sha256sum", "--check", "SHA256SUMS", cwd=release).splitlines()
    assert set(checked) == {f"{file.name}: OK" for file in release.iterdir()} - {"SHA256SUMS: OK"}


def test_every_package_has_the_number_of_the_release(release: Path) -> None:
    number = only(release, "*.debug").name.split("-")[1]
    assert [file.name for file in release.iterdir() if number not in file.name] == ["SHA256SUMS"]


def test_the_installed_program_creates_a_cluster_and_sets_a_machine_up(release: Path, tmp_path: Path) -> None:
    result = install(release, tmp_path)
    assert result.returncode == 0, result.stderr
    program = tmp_path / "usr/bin/meridian"
    site_a, site_b = (",".join(f"127.0.{site}.{host}" for host in (1, 2, 3)) for site in (1, 2))
    run(
        program,
        "init",
        "--dir=prod",
        "--site-a",
        site_a,
        "--site-b",
        site_b,
        "--witness=127.0.3.1",
        cwd=tmp_path,
    )
    run(program, "pack", "--cluster=prod/cluster.json", cwd=tmp_path)
    run(program, "install", "prod/bundles/a1.tar", "--root=.", cwd=tmp_path)
    assert (tmp_path / "etc/systemd/system/meridian.service").exists()
    for name in ["monitoring/alerts.yml", "deploy/meridian.service", "clients/java/README.md"]:
        assert (tmp_path / "usr/share/meridian" / name).exists()


def test_the_package_is_refused_while_another_program_would_hide_it(release: Path, tmp_path: Path) -> None:
    hiding = tmp_path / "usr/local/bin/meridian"
    hiding.parent.mkdir(parents=True)
    hiding.touch()
    assert "would hide" in install(release, tmp_path).stderr
    assert not (tmp_path / "usr/bin/meridian").exists()
    hiding.unlink()
    hiding.symlink_to("/usr/bin/meridian")
    assert install(release, tmp_path).returncode == 0


def test_the_symbols_are_apart_from_the_program(release: Path) -> None:
    symbols = only(release, "*.debug")
    assert ".symtab" in run("readelf", "--sections", symbols, cwd=release)
    sections = run("readelf", "--sections", symbols.with_suffix(""), cwd=release)
    assert ".symtab" not in sections
    assert ".gnu_debuglink" in sections


def test_the_clients_packages_are_whole(release: Path, tmp_path: Path) -> None:
    run(sys.executable, "-m", "pip", "install", "--quiet", "--target=.", only(release, "*.whl"), cwd=tmp_path)
    imported = run(sys.executable, "-c", "import meridian; print(meridian.__file__)", cwd=tmp_path)
    assert imported.startswith(str(tmp_path))

    with zipfile.ZipFile(only(release, "*.jar")) as jar:
        assert {"Client.class", "LedgerGrpc.class"} <= {Path(name).name for name in jar.namelist()}

    run("tar", "-xf", only(release, "*-rust-*.tar.gz"), cwd=tmp_path)
    manifest = f"--manifest-path={tmp_path}/bank/Cargo.toml"
    run("cargo", "new", "--vcs=none", tmp_path / "bank", cwd=ROOT)
    run("cargo", "add", manifest, "--path", only(tmp_path, "*-rust-*") / "clients/rust", cwd=ROOT)
    assert "meridian-wire" in run("cargo", "tree", manifest, cwd=ROOT)


def test_the_server_has_no_test_tools_and_hands_their_commands_over(release: Path, tmp_path: Path) -> None:
    """The other tests package the program that is under test, so this one builds the server."""
    quickly = ["--config=profile.dev.opt-level=0", "--config=profile.dev.debug=false"]
    run(
        "cargo",
        "build",
        "--locked",
        "--no-default-features",
        "--target-dir=target/server",
        *quickly,
        cwd=ROOT,
    )
    server, tools = ROOT / "target/server/debug/meridian", only(release, "meridian-lab-*")
    assert b"LD_PRELOAD" in tools.read_bytes()
    assert b"LD_PRELOAD" not in server.read_bytes()

    def list_drills() -> subprocess.CompletedProcess[str]:
        words = [str(server), "drill", "--list"]
        return subprocess.run(words, env={"PATH": str(tmp_path)}, check=False, text=True, capture_output=True)

    assert "install the release's meridian-lab" in list_drills().stderr
    (tmp_path / "meridian-lab").symlink_to(tools)
    assert "site-loss" in list_drills().stdout
