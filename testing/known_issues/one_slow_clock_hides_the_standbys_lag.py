"""One node's slow clock keeps MeridianStandbyBehind from firing, and a standby's slow clock makes `standby
status` say 0 ms.

Node a1's clock is ten minutes slow (libfaketime). The link to the standby is then cut. A real
Prometheus (PROMETHEUS, or on the PATH) evaluates the rules of this repository. Right is that the alert
fires within 100 s, and that `standby status` exits with 1 on machines whose clocks are ten minutes
slow. With --control every clock is right.

Needs: libfaketime, prometheus
"""

import json
import os
import shutil
import socket
import subprocess
import urllib.request

from helpers.lab import CHECKOUT, CONTROL, Lab, bug, not_reached, right, until
from helpers.relays import Clock, forget_clock_of

PROMETHEUS = os.environ.get("PROMETHEUS") or shutil.which("prometheus") or not_reached("Prometheus is needed")


def query(expression):
    try:
        with urllib.request.urlopen(
            f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(expression)}", timeout=5
        ) as reply:
            return {
                it["metric"].get("node") or it["metric"].get("alertname"): float(it["value"][1])
                for it in json.load(reply)["data"]["result"]
            }
    except OSError:
        return {}


with Lab([(12, 7, 100, 0), (34, 8, 100, 0)], "--standby") as lab:
    watch, clock, plain = lab.root / "watch", Clock(lab, "+0" if CONTROL else "-600"), lab.env
    shutil.copytree(CHECKOUT / "monitoring", watch)
    for name, source in [
        ("ca.pem", lab.file["ca"]),
        ("prometheus.pem", lab.file["operator"]["cert"]),
        ("prometheus.key", lab.file["operator"]["key"]),
    ]:
        shutil.copy(lab.dir / source, watch / name)
    (watch / "targets.json").write_text(
        json.dumps(
            [
                {"targets": [it["api"]], "labels": {"node": it["name"], "site": it["site"]}}
                for it in lab.file["nodes"]
            ]
        )
    )
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    lab.do("stop", "a1")
    lab.env = {**clock.env, "NO_FAKE_STAT": "1"}
    lab.do("start", "a1")
    lab.env, slow_pid = plain, lab.node("a1").get("pid")
    prometheus = subprocess.Popen(
        [PROMETHEUS, "--config.file=prometheus.yml", f"--web.listen-address=127.0.0.1:{port}"],
        cwd=watch,
        stderr=subprocess.DEVNULL,
    )
    try:
        is_heard = lambda: len([it for it in query("meridian_standby_lag_seconds").values() if it < 5]) == 6
        until(is_heard, 90, 1) or not_reached(
            f"not every node hears the standby: {query('meridian_standby_lag_seconds')}"
        )
        lab.do("cut", "all:standby")
        has_fired = until(
            lambda: query('ALERTS{alertname="MeridianStandbyBehind",alertstate="firing"}'), 100, 1
        )
        lags, alerts = (
            query("round(meridian_standby_lag_seconds)"),
            list(query('count by (alertname) (ALERTS{alertstate="firing"})')),
        )
        # In a lab, this command asks the standby's machines with its own clock.
        lab.env = clock.env
        asked = lab.run("standby", "status", "--cluster", lab.dir / "standby/lab.json")
    finally:
        lab.env = plain
        prometheus.kill()
        prometheus.wait()
        lab.do("kill", "a1")
        forget_clock_of(slow_pid)
    text = (
        f"the nodes report lags of {lags}, and {alerts or 'no alerts'} fire; "
        f"`standby status` exits with {asked.returncode}: {asked.stdout.partition(' ledger')[0]}"
    )
    right(text) if has_fired and asked.returncode == 1 else bug(text)
