"""The lab, with relays on disks that can lose power, and with one bank behind a bad line."""

import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from random import Random, choice
from typing import TypeVar

from line import Line
from record import ACCOUNTS, OPENING_BALANCE, Json

sys.path.append(str(Path(__file__).parents[1] / "faultdisk"))
from disk import Disk  # type: ignore[import-not-found]
from faultlab import build_shim  # type: ignore[import-not-found]

RELAYS = ["relay-a", "relay-b", "relay-a2", "relay-b2"]
FAR_BANK, HOLD_SECONDS, PATIENCE_SECONDS = 9, 20, 180
T = TypeVar("T")


def until(what: str, attempt: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited too long for {what}")
        time.sleep(0.2)
    return result


def exchange(
    connection: http.client.HTTPConnection, path: str, body: str | None = None
) -> tuple[int, str, str | None] | None:
    """The status, the body and the next page's cursor, unless the request must be sent again."""
    try:
        connection.request("POST" if body else "GET", path, body.encode() if body else None)
        reply = connection.getresponse()
        answer = reply.status, reply.read().decode(), reply.getheader("Meridian-Next")
        return None if reply.status in (429, 503) else answer
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


class House:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder, self.dir = program, folder, folder / "lab"
        self.shim, self.line = build_shim(folder), Line()
        self.far_gateway: subprocess.Popen[bytes] | None = None

    def lab(self, *words: object, env: dict[str, str] | None = None) -> None:
        command = [self.program, "lab", *map(str, words), "--dir", str(self.dir)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=os.environ | (env or {}))

    def operate(self, *words: object) -> None:
        command = [self.program, *map(str, words), "--cluster", str(self.dir / "lab.json")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def file(self, name: str) -> Json:
        return dict(json.loads((self.dir / name).read_text()))

    def up(self) -> None:
        rows = "".join(f"{account},{member},{OPENING_BALANCE},0\n" for member, account in ACCOUNTS.items())
        (self.folder / "accounts.csv").write_text("account,member,opening_balance,overdraft_limit\n" + rows)
        self.lab("up", "--accounts", self.folder / "accounts.csv", "--iso20022")
        self.settings = self.file("iso20022.json")
        self.relays = self.settings["relays"] + self.settings["second_relays"]
        self.gateways = {int(bank): it for bank, it in self.settings["gateways"].items()}
        self.lab("kill", "relays")
        for name in RELAYS:
            (self.folder / name).mkdir()
            (self.dir / "iso20022" / name).rename(self.folder / name / "data")
            (self.dir / "iso20022" / name).symlink_to(self.folder / name / "data")
        self.start_relays(RELAYS)
        self.start_far_gateway()

    def down(self) -> None:
        self.stop_far_gateway()
        self.lab("down")

    def start_far_gateway(self) -> None:
        self.stop_far_gateway()
        with socket.create_server(("127.0.0.1", 0)) as spare:
            address = f"127.0.0.1:{spare.getsockname()[1]}"
        options = f"--cluster lab.json --member {FAR_BANK} --listen {address} --trust-local-users"
        options += f" --directory {self.settings['directory']} --currency EUR --decimals 2"
        options += f" --reject-account {self.settings['reject_account']} --timeout-seconds {HOLD_SECONDS}"
        relays = [f"--relay={self.line.to(it)}" for it in self.relays]
        with (self.folder / "far-gateway.log").open("a") as log:
            command = [self.program, "iso20022", "gateway", *options.split(), *relays]
            self.far_gateway = subprocess.Popen(command, cwd=self.dir, stderr=log)
        self.gateways[FAR_BANK] = [address]

    def stop_far_gateway(self) -> None:
        if self.far_gateway:
            self.far_gateway.kill()
            self.far_gateway.wait()

    def start_relays(self, names: list[str]) -> None:
        for name in names:
            self.lab(
                "start", name, env={"LD_PRELOAD": str(self.shim), "FAULTDISK_FOLDER": str(self.folder / name)}
            )
        self.lab("start", "relay-far")

    def cut_power(self, rng: Random, names: list[str]) -> None:
        self.lab("kill", names[0] if len(names) == 1 else "relays")
        for name in names:
            disk = Disk(self.folder / name)
            assert any(disk.state.glob("*.map")), f"the faulty disk has seen no write of {name}"
            disk.lose_power(rng)
        self.start_relays(names)

    def replace_disk(self, name: str) -> None:
        """As the manual says, it returns only once the relay has copied its messages back."""
        self.lab("kill", name)
        shutil.rmtree(self.folder / name)
        (self.folder / name / "data").mkdir(parents=True)
        self.start_relays([name])
        address, began = self.relays[RELAYS.index(name)], time.monotonic()

        def is_level() -> bool:
            lags = [it["behind_ms"] for it in self.ask("/v1/status", address)["peers"]]
            return None not in lags and max(lags) < 1000 * (time.monotonic() - began)

        until(f"{name} to catch up", is_level)

    def restore(self, backups: Path) -> None:
        self.lab("restore", "--from", backups)
        self.operate("members", "confirm-blocks", "--all", "--ledger", self.file("lab.json")["id"])
        self.lab("kill", "relays")
        self.start_relays(RELAYS)
        self.start_far_gateway()

    def call(self, bank: int, path: str, body: str | None = None) -> tuple[int, str, str | None]:
        """A hub's request, which it repeats at any of its gateways until there is an answer."""

        def attempt() -> tuple[int, str, str | None] | None:
            return exchange(http.client.HTTPConnection(choice(self.gateways[bank]), timeout=60), path, body)

        return until(f"bank {bank}'s {path} {body or '':.300}", attempt)

    def ask(self, path: str, address: str | None = None) -> Json:
        """The operator's request to a node, or to a relay. What is not found is empty."""
        cluster = self.file("lab.json")
        tls = ssl.create_default_context(cafile=self.dir / cluster["ca"])
        tls.load_cert_chain(*(self.dir / cluster["operator"][it] for it in ("cert", "key")))
        host = address or cluster["nodes"][0]["api"]
        code, text, _ = until(path, lambda: exchange(http.client.HTTPSConnection(host, context=tls), path))
        assert code in (200, 404), text
        return dict(json.loads(text)) if code == 200 else {}
