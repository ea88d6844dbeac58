"""A bank that reads its live feed slowly, with a stock gRPC library, has its incoming holds refused for some seconds.

The library takes many megabytes whatever the program reads, so the node takes the reader for prompt until that buffer is full.

Member 8 has 300,000 postings to read, and takes one page from `FollowFeed`. Member 7 sends it holds of 20 s meanwhile.
The bug: some get `overloaded`, and the status names the feed. Right: a slow reader causes no refusal.
With --control member 8 runs no reader.

Needs: python-client
"""

import time

import grpc
from helpers.lab import CONTROL, Lab, bug, right, transfer

# The encoding of FeedQuery { member: 8, limit: 1000 }.
QUERY = bytes([0x08, 8, 0x18, 0xE8, 0x07])

with Lab([(1, 7, 10**12, 0), (101, 8, 0, 0)]) as lab:
    for _ in range(300):
        lab.final(7, "POST", "/v1/transfers/batch", {"transfers": [transfer(1, 101, 1) for _ in range(1000)]})
    time.sleep(6)
    files = [(lab.dir / name).read_bytes() for name in ("ca.pem", "members/8.key", "members/8.pem")]
    with grpc.secure_channel(lab.node("a1")["api"], grpc.ssl_channel_credentials(*files)) as channel:
        if not CONTROL:
            pages = channel.unary_stream("/meridian.v1.Ledger/FollowFeed")(QUERY)
            next(pages)
        for _ in range(150):
            answer = lab.call(7, "POST", "/v1/transfers", transfer(1, 101, 1, hold_seconds=20), node="b1")[1]
            if answer.get("reason") == "overloaded":
                late_feeds = lab.call("operator", "GET", "/v1/status", node="b1")[1].get("late_feeds")
                if late_feeds:
                    bug(f"a hold was refused for a reader that took one page: {late_feeds}")
            time.sleep(0.05)
    right("no hold was refused")
