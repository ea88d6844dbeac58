"""Tests of real processes on faulty disks. `./test.sh faultdisk` prepares and runs them."""

import os
import subprocess

import pytest
from faultlab import Lab, build_shim


@pytest.fixture(scope="session")
def shim(tmp_path_factory):
    return build_shim(tmp_path_factory.mktemp("shim"))


@pytest.fixture
def lab(tmp_path, shim):
    """A lab that is not up yet. Its watchdog takes it down, even if the tests are killed."""
    program = os.environ.get("MERIDIAN") or pytest.fail("run ./test.sh, or set MERIDIAN")
    lab = Lab(os.path.abspath(program), tmp_path.resolve() / "lab", shim)
    lab.dir.mkdir()
    watchdog = [lab.program, "lab", "watchdog", "--remove", "--dir", lab.dir]
    with subprocess.Popen(watchdog, stdin=subprocess.PIPE, start_new_session=True):
        yield lab
