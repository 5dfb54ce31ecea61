#!/usr/bin/env python3
"""Prints what the median and the busiest daemon and link used in each phase of some lab reports."""

import json
import statistics
import sys
from pathlib import Path


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f} / {max(values):.1f}"


for name in sys.argv[1:]:
    report = json.loads(Path(name).read_text())
    for phase in report["phases"]:
        seconds, nodes, links = phase["length_ms"] / 1000, phase["nodes"].values(), phase["links"].values()
        print(
            f"{report['scenario']} {phase['name']}:",
            f"CPU ms/s {spread([n['cpu_ms'] / seconds for n in nodes])},",
            f"MiB {spread([n['median_anon_bytes'] / 2**20 for n in nodes])},",
            f"WAN B/s a site {spread([(link['up_bytes'] + link['down_bytes']) / seconds for link in links])}",
        )
