#!/usr/bin/env python3
"""Records what a machine does to its nodes, so that a wait can be traced. It prints a line of JSON for each of these.

- Each second: the cores' ticks, the disks' counters, the pressure, each interface's bytes in and out, and each daemon's ticks and memory.
- A sync of one block in DIR, of ten a second, that took over 50 ms.
- A sleep of 10 ms that ended over 50 ms late, at the highest priority. The machine's host then withheld a core.

Usage: watch.py DIR. It needs root.
"""

import json
import os
import re
import sys
import time
from multiprocessing import Process
from pathlib import Path

SLOW = 0.05


def say(**fields: object) -> None:
    os.write(1, (json.dumps({"at": round(time.time(), 3), **fields}, separators=(",", ":")) + "\n").encode())


def syncs() -> None:
    file = os.open(Path(sys.argv[1], "watched"), os.O_WRONLY | os.O_CREAT, 0o600)
    while True:
        began = time.monotonic()
        os.pwrite(file, bytes(4096), 0)
        os.fsync(file)
        if (took := time.monotonic() - began) > SLOW:
            say(sync_ms=round(took * 1000))
        time.sleep(0.1)


def sleeps(core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        began = time.monotonic()
        time.sleep(0.01)
        if (late := time.monotonic() - began - 0.01) > SLOW:
            say(late_ms=round(late * 1000), core=core)


def daemons() -> dict[str, list[int]]:
    """Returns each daemon's ticks and anonymous KiB."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            if named := re.search(r"\0node\0--config\0.*/([^/]+)/node.toml", (folder / "cmdline").read_text()):
                ticks = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
                found[named[1]] = [sum(map(int, ticks)), int((folder / "status").read_text().split("RssAnon:")[1].split()[0])]
        except (OSError, IndexError):
            continue  # it has ended
    return found


def sample() -> None:
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    say(
        cpu=[int(n) for n in Path("/proc/stat").read_text().split()[1:9]],
        disks={d[2]: [int(d[i]) for i in (7, 9, 10, 12)] for d in disks if d[7] != "0"},  # writes, their sectors and ms, and ms busy
        pressure={p.name: int(p.read_text().split()[4].removeprefix("total=")) // 1000 for p in Path("/proc/pressure").iterdir() if p.name != "irq"},
        free_kib=int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]),
        bytes={link[0]: [int(link[1]), int(link[9])] for link in links if link[9] != "0"},
        daemons=daemons(),
    )


if __name__ == "__main__":
    Process(target=syncs, daemon=True).start()
    for number in os.sched_getaffinity(0):
        Process(target=sleeps, args=(number,), daemon=True).start()
    while True:
        sample()
        time.sleep(1 - time.time() % 1)
