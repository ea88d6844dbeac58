"""S3 answers reads of one intact object with 500 InternalError for two seconds, and `verify` calls the
ledger unsound.

Amazon defines that answer as passing, to be retried with a back-off. The stores are a small S3 server
in this script. Right is the verdict `sound` or `incomplete`. With --control the answer is 503 SlowDown,
for the same two seconds.
"""

import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from helpers.lab import CONTROL, Lab, bug, not_reached, right, until

objects, outage = {}, {"of": None, "began": None, "answers": 0}
error = lambda status, code: (status, f"<Error><Code>{code}</Code></Error>".encode(), {})


def answer(method, url, headers, body):
    path, query = unquote(url.path), parse_qs(url.query)
    if method == "PUT":
        if path in objects and headers.get("if-none-match"):
            return error(412, "PreconditionFailed")
        objects[path] = body
        return 200, b"", {}
    if "list-type" in query:
        start = f"{path.rstrip('/')}/"
        rows = [
            f"<Contents><Key>{key[len(start) :]}</Key><Size>{len(it)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for key, it in sorted(objects.items())
            if key.startswith(start + query.get("prefix", [""])[0])
        ]
        return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode(), {}
    if path == outage["of"] and (outage["began"] or "range" not in headers):
        outage["began"] = outage["began"] or time.monotonic()
        if time.monotonic() < outage["began"] + 2:
            outage["answers"] += 1
            return error(503, "SlowDown") if CONTROL else error(500, "InternalError")
    if path not in objects:
        return error(404, "NoSuchKey")
    if wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", headers.get("range", "")):
        return (
            206,
            objects[path][int(wanted[1]) : int(wanted[2]) + 1],
            {"content-range": f"bytes {wanted[1]}-{wanted[2]}/{len(objects[path])}"},
        )
    return 200, objects[path], {}


class S3(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve(self):
        status, body, more = answer(
            self.command,
            urlsplit(self.path),
            self.headers,
            self.rfile.read(int(self.headers.get("content-length", 0))),
        )
        self.send_response(status)
        for name, value in {
            "content-length": len(body),
            "etag": '"0"',
            "last-modified": "Fri, 01 Jan 2027 00:00:00 GMT",
            **more,
        }.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = serve
    log_message = lambda *_: None


server = ThreadingHTTPServer(("127.0.0.1", 0), S3)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()

with Lab([(1, 1, 100, 0)], "--partitions", 1) as lab:
    lab.do("down")
    (lab.dir / "sites/s3.json").write_text(json.dumps({"access_key_id": "lab", "secret_access_key": "lab"}))
    bucket = lambda site: {
        "endpoint": f"http://127.0.0.1:{server.server_port}",
        "region": "lab",
        "bucket": f"store-{site}",
        "credentials": "sites/s3.json",
    }
    history = {
        "keep_local": "1 MB",
        "stores": [{"name": site, "site": site, "s3": bucket(site)} for site in "ab"],
    }
    (lab.dir / "lab.json").write_text(json.dumps({**lab.file, "history": history}))
    lab.do("up")
    first = lambda: next(
        (it for it in list(objects) if it.startswith("/store-a/") and it.endswith("/000000000000")), None
    )
    has_left = lambda: first() and not list((lab.dir / "nodes").glob("*/data/archive/0/000000000000.*"))
    for _ in range(40):
        if not until(has_left, 1):
            lab.run(
                "bench",
                "--cluster",
                lab.dir / "lab.json",
                "--rate",
                30_000,
                "--batch",
                200,
                "--seconds",
                4,
                "--accounts",
                1000,
            )
    has_left() or not_reached("no segment left the disks")
    verify = lambda: json.loads(lab.run("verify", "--wait", 60, "--mb-per-s", 500, "--json").stdout)
    verify()["verdict"] == "sound" or not_reached("the first verification is not sound")
    outage["of"] = first()
    report = verify()
    outage["answers"] or not_reached("the object was not read")
    text = (
        f"after {outage['answers']} such answers the verdict is {report['verdict']}: {report.get('findings')}"
    )
    bug(text) if report["verdict"] == "unsound" else right(text)
