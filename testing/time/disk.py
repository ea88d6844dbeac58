"""Watches the block device under a lab, as the kernel counts its work."""

import bisect
import os
import threading
import time
from pathlib import Path

INTERVAL_S = 0.02
# The places of these counters in a device's `stat`. A sector has 512 bytes.
SECTORS_WRITTEN, SECTORS_DISCARDED = 6, 13


class Disk:
    def __init__(self, folder: Path):
        device = folder.stat().st_dev
        self.file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        # The time in microseconds, and the megabytes that have been written and discarded.
        self.samples: list[tuple[float, float, float]] = []
        self.is_over = threading.Event()
        if self.file.exists():
            threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while not self.is_over.wait(INTERVAL_S):
            counters = self.file.read_text().split()
            written, discarded = (int(counters[it]) * 512e-6 for it in (SECTORS_WRITTEN, SECTORS_DISCARDED))
            self.samples.append((time.time() * 1e6, written, discarded))

    def describe_span(self, start_us: float, end_us: float) -> str:
        """The megabytes that were written, and that were discarded."""
        if not self.samples:
            return "-"
        places = (bisect.bisect(self.samples, (it,)) for it in (start_us, end_us))
        before, after = (self.samples[min(it, len(self.samples) - 1)] for it in places)
        return f"{after[1] - before[1]:.0f}/{after[2] - before[2]:.0f}"
