"""Two releases, and steps on a lab that name the program to use."""

import os
import subprocess
import time
from pathlib import Path

from helpers.lab import until

OLD = os.path.abspath(os.environ.get("OLD_MERIDIAN", "OLD_MERIDIAN"))
NODES = ["a1", "a2", "a3", "b1", "b2", "b3"]
ALL = [*NODES, "witness"]
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def run(lab, program, *words, show=False, env=None, timeout=180):
    done = subprocess.run(
        [program, *map(str, words)],
        env={**lab.env, **(env or {})},
        capture_output=True,
        text=True,
        timeout=timeout,
        stdin=subprocess.DEVNULL,
        cwd=lab.root,
    )
    if show:
        say(
            "$",
            Path(program).parent.name,
            *words,
            "->",
            done.returncode,
            (done.stdout + done.stderr).strip()[: show if show is not True else 900],
        )
    return done


def restart(lab, name, program, how="stop", dir=None, env=None):
    """Restarts one process of the lab with that release."""
    lab.run("lab", how, name, "--dir", dir or lab.dir)
    return run(lab, program, "lab", "start", name, "--dir", dir or lab.dir, env=env)


def is_normal(lab):
    status = lab.status()
    return status.get("mode") == "normal" and all(node["ready"] for node in status["nodes"])


def normal(lab, seconds=60):
    return until(lambda: is_normal(lab), seconds, 0.2)


def log_of(lab, name, dir=None):
    return "".join(path.read_text(errors="replace") for path in [(dir or lab.dir) / "logs" / f"{name}.log"])
