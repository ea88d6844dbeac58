"""After a loss nobody can pay until the blocks are confirmed, and no shipped alert notices.

Prometheus runs with monitoring/prometheus.yml and alerts.yml of this repository. PROMETHEUS names its
program, if that is not on the PATH. The ledger is recovered with --announce-loss, and a member then
tries to pay for a minute, and always gets `retry`. Some alert must be pending or firing. Those about
disks, speed and missed duties do not count, since any new lab can have them.

--control confirms the blocks, so that payments settle and no alert is due.

Needs: prometheus
"""

import json
import os
import re
import shutil
import subprocess
import time
import urllib.request

from helpers.installed import free_ports
from helpers.lab import CHECKOUT, CONTROL, Lab, bug, not_reached, right, transfer, until

PROMETHEUS = (
    os.environ.get("PROMETHEUS") or shutil.which("prometheus") or not_reached("there is no prometheus")
)

with Lab([(12, 7, 1000, 0), (34, 8, 0, 0)]) as lab:
    lab.final(7, "POST", "/v1/transfers", transfer(12, 34, 1))
    lab.do("kill", "all")
    done = lab.run("recover", "--announce-loss", "--accept-loss", "any", "--yes")
    done.returncode and not_reached(f"no recovery: {done.stdout}{done.stderr}")
    until(lambda: lab.run("status").stdout.count(" ready ") == 7, 60, 0.5) or not_reached(
        "the new ledger did not start"
    )
    if CONTROL:
        lab.run("members", "confirm-blocks", "--all", "--ledger", lab.file["id"])

    watch, (port,) = lab.root / "watch", free_ports(1)
    watch.mkdir()
    for source in (
        CHECKOUT / "monitoring/prometheus.yml",
        CHECKOUT / "monitoring/alerts.yml",
        lab.dir / "ca.pem",
    ):
        shutil.copy(source, watch)
    shutil.copy(lab.dir / lab.file["operator"]["cert"], watch / "prometheus.pem")
    shutil.copy(lab.dir / lab.file["operator"]["key"], watch / "prometheus.key")
    targets = [
        {"targets": [it["api"]], "labels": {"node": it["name"], "site": it["site"]}}
        for it in lab.file["nodes"]
    ]
    (watch / "targets.json").write_text(json.dumps(targets))
    prometheus = subprocess.Popen(
        [PROMETHEUS, "--config.file=prometheus.yml", f"--web.listen-address=127.0.0.1:{port}"],
        cwd=watch,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        answers, payment = set(), transfer(12, 34, 1)
        for _ in range(120):
            answer = lab.call(7, "POST", "/v1/transfers", payment)[1]
            answers.add(f"{answer.get('outcome')} {answer.get('reason')}")
            time.sleep(0.5)

        def ask(path):
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}", timeout=10))[
                "data"
            ]

        scraped = ask("query?query=sum(up)")["result"]
        alerts = {it["labels"]["alertname"] for it in ask("alerts")["alerts"]}
    finally:
        prometheus.kill()
        prometheus.wait()

    if not scraped or scraped[0]["value"][1] != "7":
        not_reached("Prometheus did not scrape every node")
    alerts = {it for it in alerts if not re.search("Disk|Slow|Missed", it)}
    print(
        f"answers: {answers}; alerts: {alerts or 'none'}; status: {lab.run('status').stdout.splitlines()[0]}"
    )
    if any(it.startswith("settled") for it in answers):
        right("payments settle") if CONTROL else not_reached("payments were not paused")
    if not alerts:
        bug("no payment was possible for a minute, and no alert is even pending")
    right(f"{alerts} noticed it")
