#!/usr/bin/env python3
"""Plots the share of moves on time against a site's load, from simulated weeks.

  load.py SVG LABEL=DRIFTDESK...

Each build plays five days of whole-rush.toml at true size, with seeds 1 to 3, and the fifth day counts.
It prints the median and the worst seed. It needs Debian's python3-matplotlib.
"""

import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from sweep import SCENARIOS, Report, on_time

COMMUTERS = 525
LOADS = (0.5, 1, 1.1, 1.25, 1.5, 2)
SEEDS = (1, 2, 3)
WEEKS_AT_ONCE = 8
# The most that any order of sending could have on time, by a fluid model that knows the whole day beforehand.
BOUND = {1: 99.0, 1.25: 98, 1.5: 94, 2: 86}


def simulate(driftdesk: str, load: float, seed: int) -> float:
    with tempfile.NamedTemporaryFile() as report:
        options = ["--true-size", "--days=5", f"--commuters={load}", f"--seed={seed}", f"--report={report.name}"]
        subprocess.run([driftdesk, "lab", "simulate", SCENARIOS / "whole-rush.toml", *options], check=True, stdout=subprocess.DEVNULL)
        return on_time(Report(json.loads(Path(report.name).read_text())))


def main(svg: str, *builds: str) -> None:
    import matplotlib.pyplot as plt

    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")
    axes.plot([COMMUTERS * load for load in BOUND], list(BOUND.values()), "--", color="grey", label="bound")
    for label, driftdesk in (build.split("=") for build in builds):
        with ThreadPoolExecutor(WEEKS_AT_ONCE) as pool:
            started = [pool.map(partial(simulate, driftdesk, load), SEEDS) for load in LOADS]
            shares = [list(s) for s in started]
        print(label, *(f"x{load}: {statistics.median(s):.1f} ({min(s):.1f})" for load, s in zip(LOADS, shares)), sep="  ")
        axes.plot([COMMUTERS * load for load in LOADS], [statistics.median(s) for s in shares], "o-", label=label)
    axes.set(xlabel="commuters on one uplink of 100 Mbit/s", ylabel="moves on time, %", ylim=(0, 102))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(svg, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
