"""Runs every script in this folder, and expects each to show its bug."""

import glob
import importlib.util
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
SCRIPTS = sorted(path for path in HERE.glob("*.py") if not path.name.startswith("test_"))

# The words of a script's "Needs:" line. Each has what to provide, and whether this machine has it.
NEEDS: dict[str, tuple[str, object]] = {
    "cc": ("a C compiler", shutil.which("cc")),
    "go": ("Go", shutil.which("go")),
    "java": ("a JDK", shutil.which("java")),
    "java-client": (
        "a JDK, and the Java client with its libraries in JAVA_CLASSPATH",
        shutil.which("java") and os.environ.get("JAVA_CLASSPATH"),
    ),
    "libfaketime": ("libfaketime", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")),
    "npm": ("Node.js and npm", shutil.which("npm")),
    "prometheus": (
        "Prometheus, on the PATH or in PROMETHEUS",
        os.environ.get("PROMETHEUS") or shutil.which("prometheus"),
    ),
    "python-client": (
        "the Python client: pip install ./clients/python",
        importlib.util.find_spec("meridian"),
    ),
    "release-8": ("the program of release 8 (aa855f65) in OLD_MERIDIAN", os.environ.get("OLD_MERIDIAN")),
    "root": ("root", os.geteuid() == 0),
}


class BugShown(Exception):
    """The script reached its situation, and Meridian did the wrong thing."""


@pytest.mark.xfail(strict=True, raises=BugShown, reason="the bug is open")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_right_thing_happens(script: Path) -> None:
    for line in re.findall(r"^Needs: (.*)$", script.read_text(), re.MULTILINE):
        for word in line.split(", "):
            what, is_present = NEEDS[word]
            if not is_present:
                pytest.skip(f"this needs {what}")

    # SIGINT lets a script that has hung stop its lab.
    command = ["timeout", "--signal=INT", "--kill-after=60", "1500", sys.executable, str(script)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    print(done.stdout, done.stderr)

    # Python also exits with 1 if it cannot load a script, so the script must have given its verdict too.
    verdict = re.search(r"^BUG: .*", done.stdout, re.MULTILINE)
    if done.returncode == 1 and verdict:
        raise BugShown(verdict[0])
    assert done.returncode == 0, "the script did not reach its situation"
