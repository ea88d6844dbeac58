"""`seal make` replaces a seal that another run has made while it was reading the ledger.

Alice and Bob each run `seal make 1` on the same directory. Bob's run is slower, which the script
arranges by pausing it. Alice's ends, and her seal passes the check with her certificate. Bob's then
ends, and overwrites her file, so that the same check says that the seal has been altered.

In the control Bob begins only after Alice has ended.
"""

import signal
import subprocess
import time
import uuid

from helpers.lab import CONTROL, Lab, bug, not_reached, right, transfer

with Lab([(12, 7, 10**9, 0), (34, 8, 0, 0)]) as lab:
    for _ in range(100):
        lab.final(7, "POST", "/v1/transfers/batch", {"transfers": [transfer(12, 34, 1) for _ in range(1000)]})
    for words in (
        ["certs", "issue", "--operator", "alice", "--operator", "bob"],
        ["cutoff", "take", "--id", uuid.uuid4()],
    ):
        if lab.run(*words).returncode:
            not_reached(f"{words} failed")
    make = lambda name, seals: subprocess.Popen(
        [lab.program, "seal", "make", "1", "--dir", seals, "--as", name],
        env=lab.env,
        stdout=subprocess.DEVNULL,
    )
    begun = time.monotonic()
    make("bob", lab.root / "timing").wait()
    takes, seals, bob = time.monotonic() - begun, lab.root / "seals", None
    check = lambda: lab.run(
        "seal", "check", seals / "1.json", "--signer", lab.dir / "operator" / "alice.pem", "--member", 7
    )
    try:
        if not CONTROL:
            bob = make("bob", seals)
            time.sleep(takes / 2)
            bob.send_signal(signal.SIGSTOP)
            if (seals / "1.json").exists():
                not_reached("Bob's run was not paused in time")
        alice = make("alice", seals)
        try:
            alice.wait(30)
        except subprocess.TimeoutExpired:
            alice.kill()
            right("Alice's run waits for Bob's")
        if alice.returncode:
            (not_reached if CONTROL else right)("Alice's run was refused")
        hers, first = (seals / "1.json").read_text(), check()
        bob = bob or make("bob", seals)
        bob.send_signal(signal.SIGCONT)
        bob.wait(90)
    finally:
        bob and bob.kill()
    is_same, second = (seals / "1.json").read_text() == hers, check()

what = f"Bob's run exited with {bob.returncode}. The check with Alice's certificate gave {first.returncode}, and then {second.returncode}: {second.stdout.splitlines()[0]}"
right(what) if is_same else bug("the file was replaced. " + what)
