#!/usr/bin/env python3
"""Lists a driven run's violations by site and by ten seconds, each beside what watch.py saw at that site's worst machine.

Usage: trace.py REPORT DIR. DIR has a folder for each machine, with watch.json and its nodes' logs, named as SITE-NUMBER.log.
"""

import json
import re
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

DAY, BUCKET = 86400, 10
UNITS = {"ms": 0.001, "s": 1}
IDLE, IOWAIT, STEAL = 3, 4, 7


def weather(machine: Path, start: float, end: float) -> tuple[float, float, int]:
    """Returns the shares of the cores that the host took and that were idle between two times of day, and the slowest sync in ms."""
    lines: list[dict[str, Any]] = [json.loads(line) for line in (machine / "watch.json").read_text().splitlines()]
    lines = [line for line in lines if start - 1 <= line["at"] % DAY <= end + 1]
    ticks = [[b - a for a, b in zip(x["cpu"], y["cpu"], strict=True)] for x, y in pairwise(line for line in lines if "cpu" in line)]
    total = sum(map(sum, ticks)) or 1
    return sum(t[STEAL] for t in ticks) / total, sum(t[IDLE] + t[IOWAIT] for t in ticks) / total, max((line.get("sync_ms", 0) for line in lines), default=0)


machines: dict[str, set[Path]] = defaultdict(set)
for log in Path(sys.argv[2]).glob("*/*-*.log"):
    machines[log.stem.rpartition("-")[0]].add(log.parent)
spans: dict[tuple[int, str], list[tuple[float, float]]] = defaultdict(list)
for violation in json.loads(Path(sys.argv[1]).read_text())["violations"]:
    when, site = re.match(r"(\d+):(\d+):([\d.]+):", violation["detail"]), re.search(r"on ([\w-]+)/", violation["detail"])
    if not when or not site:
        print(violation)
        continue
    at, length = int(when[1]) * 3600 + int(when[2]) * 60 + float(when[3]), re.search(r"for ([\d.]+)(m?s)", violation["detail"])
    spans[int(at // BUCKET * BUCKET), site[1]].append((at, float(length[1]) * UNITS[length[2]] if length else 0))

print("time      site       count  longest s  stolen  idle  slowest sync ms")
for (bucket, name), found in sorted(spans.items()):
    start, end = min(at for at, _ in found), max(at + length for at, length in found)
    stolen, idle, sync = max(weather(machine, start, end) for machine in machines[name])
    clock = f"{bucket // 3600:02}:{bucket // 60 % 60:02}:{bucket % 60:02}"
    print(f"{clock}  {name:10} {len(found):5} {max(length for _, length in found):10.2f} {stolen:7.0%} {idle:5.0%} {sync:16}")
