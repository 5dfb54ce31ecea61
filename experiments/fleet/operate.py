#!/usr/bin/env python3
"""Times what an operator does, through the client file in DRIFTDESK_CLIENT.

Usage: operate.py DRIFTDESK TIMES PAUSE. After a pause of over 10 seconds, no connection between nodes is left to use again.
"""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from http.client import HTTPResponse
from urllib.request import Request, urlopen

program, times, pause = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
SERVICE = "driftdesk.v1.DriftdeskService/"


def post(path: str, token: str, kind: str = "application/json", body: bytes = b"") -> HTTPResponse:
    response: HTTPResponse = urlopen(Request(address + path, body, {"Authorization": "Bearer " + token, "Content-Type": kind}))
    return response


def command(*args: str) -> str:
    done = subprocess.run([program, *args], capture_output=True, text=True, check=False)
    return f"{len(done.stdout.splitlines())} lines; {done.stderr.strip()[:100]}"


def search() -> str:
    page = json.load(post(SERVICE + "SearchDesktops", key, body=b'{"query": "a"}'))
    return f"{page.get('matches')} matches; no answer from {page.get('unreachableSites')}"


def first_page() -> str:
    """Reads the console's feed until it has said something of every site."""
    errors: dict[str, str | None] = {}
    with post(SERVICE + "WatchSites", key, "application/connect+json", b"\0\0\0\0\2{}") as feed:
        while True:
            news = json.loads(feed.read(int.from_bytes(feed.read(5)[1:])))
            errors |= {seen["site"]["name"]: seen["site"].get("error") for seen in news["observations"]}
            if len(errors) == len(news["sites"]):
                return f"{len(errors)} sites; no answer from {[site for site, error in errors.items() if error]}"


tasks: dict[str, Callable[[], str]] = {
    "status": lambda: command("status"),
    "desktop list": lambda: command("desktop", "list"),
    "search": search,
    "rush report": lambda: command("rush", "report"),
    "first page": first_page,
}
with subprocess.Popen([program, "console"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as relay:
    try:
        address, code = next(word for line in relay.stdout or [] for word in line.split() if "#code=" in word).split("#code=")
        key = post("session", code).read().decode()
        for name, task in tasks.items():
            took = []
            for _ in range(times):
                time.sleep(pause)
                began = time.monotonic()
                said = task()
                took.append(f"{time.monotonic() - began:.2f}")
            print(f"{name}: {' '.join(took)} s ({said})", flush=True)
    finally:
        relay.terminate()
