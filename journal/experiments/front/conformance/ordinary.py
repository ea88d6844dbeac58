#!/usr/bin/env python3
"""Sends batches with ordinary clients to the lab in the current directory, whose member 2 is revoked."""

import json
import ssl
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import httpx

here, lab = Path(__file__).parent, json.loads(Path("lab.json").read_text())
ca, url = lab["ca"], f"https://{lab['nodes'][0]['api']}/v1/transfers/batch"
# The member, its rows, the blanks after them, and what the answer must hold how often.
CASES = {
    "small": ("1", 1, 0, '"settled"', 1),
    "full": ("1", 1_000, 0, '"settled"', 1_000),
    "oversized": ("1", 1, 3 << 20, "body_too_large", 1),
    "revoked-small": ("2", 1, 0, '"reason"', 1),
    "revoked-full": ("2", 1_000, 400_000, '"reason"', 1),
}
CLIENTS = [*product(["curl", "go", "java", "httpx"], ["1.1", "2"]), ("nghttp", "2")]


def run(words: str) -> str:
    done = subprocess.run(["timeout", "20", *words.split()], capture_output=True, text=True, check=False)
    return done.stdout if done.returncode == 0 else f"exit {done.returncode}: {done.stderr[:150]}"


def send(client: str, version: str, case: str, manner: str) -> str:
    member = CASES[case][0]
    cert, key = (lab["members"][member][it] for it in ("cert", "key"))
    if client == "curl":
        more = {
            "expect": "-H expect:100-continue --expect100-timeout 60",
            "chunks": "-H transfer-encoding:chunked",
        }
        files = f"--cacert {ca} --cert {cert} --key {key} --data-binary @{case}"
        return run(f"curl -sS -m 8 --noproxy * --http{version} {files} {more.get(manner, '')} {url}")
    if client == "nghttp":
        more = {"expect": "--expect-continue", "chunks": "--no-content-length -b 200 -w 10 -c 0"}
        return run(f"nghttp -t 8 --cert {cert} --key {key} -d {case} {more.get(manner, '')} {url}")
    if client == "go":
        return run(f"./ordinary {ca} {cert} {key} {version} {url} {case} {manner}")
    if client == "java":
        return run(f"java Ordinary {ca} {member}.p12 HTTP_{version.replace('.', '_')} {url} {case} {manner}")
    tls, body = ssl.create_default_context(cafile=ca), Path(case).read_bytes()
    tls.load_cert_chain(cert, key)
    headers = {"expect": "100-continue"} if manner == "expect" else {}
    try:
        with httpx.Client(verify=tls, http2=version == "2", trust_env=False) as it:
            return it.post(url, content=iter([body]) if manner == "chunks" else body, headers=headers).text
    except httpx.HTTPError as error:
        return repr(error)


print(run(f"go build -o ordinary {here}/ordinary.go"), run(f"javac -d . {here}/Ordinary.java"))
for case, (member, count, blanks, *_) in CASES.items():
    pair = "-in {cert} -inkey {key}".format_map(lab["members"][member])
    run(f"openssl pkcs12 -export {pair} -out {member}.p12 -passout pass:lab")
    rows = [{"id": str(uuid.uuid4()), "debit": "1", "credit": "2", "amount": "1"} for _ in range(count)]
    Path(case).write_text(json.dumps({"transfers": rows}) + " " * blanks)
trials = [(*client, *rest) for client, *rest in product(CLIENTS, CASES, ["plain", "expect", "chunks"])]
for trial, answer in zip(trials, ThreadPoolExecutor(4).map(lambda it: send(*it), trials), strict=True):
    if answer.count(CASES[trial[2]][3]) != CASES[trial[2]][4]:
        print("FAILED", *trial, repr(answer[:150]))
print(len(trials), "trials")
