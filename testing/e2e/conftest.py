"""Tests from outside the Rust workspace, against real labs. `./test.sh` prepares and runs them."""

import http.client
import json
import os
import ssl
import subprocess
import time
from pathlib import Path

import pytest

PATIENCE_SECONDS = 60


class Lab:
    def __init__(self, program: str, folder: Path):
        self.program, self.folder = program, folder

    def run(self, *words):
        """`meridian lab WORDS`"""
        subprocess.run([self.program, "lab", *words, "--dir", self.folder], check=True)

    def operate(self, *words):
        """`meridian WORDS`, as the operator."""
        subprocess.run([self.program, *map(str, words), "--cluster", self.folder / "lab.json"], check=True)

    @property
    def cluster(self):
        return json.loads((self.folder / "lab.json").read_text())

    def addresses(self, site):
        return [node["api"] for node in self.cluster["nodes"] if node["site"] == site]

    def files(self, member=None):
        """The authority, and the certificate and key of a member or else the operator."""
        cluster = self.cluster
        caller = cluster["members"][str(member)] if member else cluster["operator"]
        return [str(self.folder / name) for name in (cluster["ca"], caller["cert"], caller["key"])]

    def ask(self, site, method, path, body=None):
        """The operator's request over HTTP, sent again while the answer is 503."""
        ca, cert, key = self.files()
        tls = ssl.create_default_context(cafile=ca)
        tls.load_cert_chain(cert, key)
        node = http.client.HTTPSConnection(self.addresses(site)[0], context=tls, timeout=PATIENCE_SECONDS)
        for _ in range(PATIENCE_SECONDS):
            node.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            response = node.getresponse()
            answer = json.load(response)
            if response.status != 503:
                break
            time.sleep(1)
        node.close()
        assert response.status == 200, answer
        return answer


@pytest.fixture
def lab(tmp_path):
    """A lab that is not up yet. Its watchdog takes it down, even if the tests are killed."""
    lab = Lab(os.environ.get("MERIDIAN") or pytest.fail("run ./test.sh, or set MERIDIAN"), tmp_path / "lab")
    lab.folder.mkdir()
    watchdog = [lab.program, "lab", "watchdog", "--remove", "--dir", str(lab.folder)]
    with subprocess.Popen(watchdog, stdin=subprocess.PIPE, start_new_session=True):
        yield lab
