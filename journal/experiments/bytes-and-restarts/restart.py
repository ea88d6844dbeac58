#!/usr/bin/env python3
"""Loads a lab, kills every process, starts them again, and times the first settled transfer.

usage: restart.py PROGRAM NEW_LAB_DIR [options of meridian bench]
"""

import http.client
import json
import shutil
import ssl
import subprocess
import sys
import time
import uuid
from pathlib import Path

program, lab, options = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]


def run(*words):
    return subprocess.run([program, *map(str, words)], capture_output=True, text=True, check=False)


def processor_seconds(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13])) / 100


try:
    run("lab", "up", "--dir", lab, "--sample", 4).check_returncode()
    figures = json.loads(run("bench", "--json", "--cluster", lab / "lab.json", *options).stdout)
    print({key: figures.get(key) for key in ("final_per_s", "p99_ms", "violations")})
    run("lab", "kill", "all", "--dir", lab)
    time.sleep(1)
    began, listening = time.monotonic(), None
    run("lab", "start", "all", "--dir", lab)
    file = json.loads((lab / "lab.json").read_text())
    tls = ssl.create_default_context(cafile=lab / file["ca"])
    tls.load_cert_chain(lab / file["operator"]["cert"], lab / file["operator"]["key"])
    body = json.dumps({"id": str(uuid.uuid4()), "debit": "1", "credit": "2", "amount": "1"})
    while time.monotonic() < began + 60:
        try:
            link = http.client.HTTPSConnection(file["nodes"][0]["api"], context=tls, timeout=2)
            link.request("POST", "/v1/transfers", body, {"content-type": "application/json"})
            status = link.getresponse().status
            listening = listening or time.monotonic() - began
            if status == http.HTTPStatus.OK:
                break
        except OSError:
            pass
        time.sleep(0.03)
    took, used = time.monotonic() - began, [processor_seconds(it["pid"]) for it in file["nodes"]]
    print(f"answers after {listening:.2f} s, settles after {took:.2f} s, processor seconds {used}")
    subprocess.run(
        "du -sm log checkpoints | xargs", shell=True, cwd=lab / file["nodes"][0]["data"], check=False
    )
finally:
    run("lab", "down", "--dir", lab)
    shutil.rmtree(lab, ignore_errors=True)
