#!/usr/bin/env python3
"""Varies the rush hour, and sums up the lab's reports of it.

  sweep.py write DIR [SIZE]         writes DIR/NAME.toml for each variation; SIZE 0.5 halves the desktops and the links, for a smaller machine
  sweep.py whole FILE SIZE [PART]   writes whole-rush.toml for one machine; PART 0.25 keeps a quarter of the commuters and of each phase
  sweep.py table REPORT...          prints a row for each NAME, of reports called NAME.SEED.json
  sweep.py plot SVG REPORT...       draws each NAME's arrival times

It needs Debian's python3-tomli-w, and python3-matplotlib to plot.
"""

import json
import math
import statistics
import sys
import tomllib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"
sys.path.insert(0, str(SCENARIOS))
from score import REGULARS, Report  # noqa: E402

Scenario = dict[str, Any]
ON_TIME_MINUTES = 15


def churn(factor: float) -> Callable[[Scenario], None]:
    def vary(s: Scenario) -> None:
        for entry in (c for phase in s["phase"] for c in phase.get("churn", [])):
            entry["memory_percent"] *= factor
            entry["overlay_percent"] *= factor

    return vary


def crowd(**counts: int) -> Callable[[Scenario], None]:
    def vary(s: Scenario) -> None:
        s["group"] = [g | {"count": counts[g["name"]]} for g in s["group"] if counts[g["name"]]]
        for phase in s["phase"]:
            for key in phase.keys() & {"churn", "move"}:
                phase[key] = [entry for entry in phase[key] if counts[entry["group"]]]

    return vary


def incompressible(s: Scenario) -> None:
    for profile in s["profile"].values():
        profile["memory_mix"] = {"zero": 26, "base": 30, "own_disk": 2, "random": 42}
        profile["overlay_mix"] = {"base": 5, "random": 95}
        profile["rewrite_mix"] = {"random": 100}


def screens(s: Scenario) -> None:
    for profile in s["profile"].values():
        profile["screen_kbit_s"] = 1000


VARIATIONS: dict[str, Callable[[Scenario], None]] = {
    "usual": churn(1),
    "churn-half": churn(0.5),
    "churn-double": churn(2),
    "churn-triple": churn(3),
    "first-visits-0": crowd(clerks=22, staff=32, analysts=6, newcomers=0),
    "first-visits-20": crowd(clerks=18, staff=25, analysts=5, newcomers=12),
    "incompressible": incompressible,
    "screens": screens,
}


def shrink(s: Scenario, size: float) -> None:
    """Scales every amount of bytes, and the links with them, so that all times stay as they are."""
    for site in s["site"]:
        site["uplink_mbit"] = 100 * size
    for profile in s["profile"].values():
        sizes = {"memory_mib": 256, "disk_mib": 1920, "overlay_mib": [64, 192], "screen_kbit_s": 0} | profile
        for key in ("memory_mib", "disk_mib", "overlay_mib", "hot_mib", "dirty_mib_s", "disk_write_kib_s", "screen_kbit_s"):
            profile[key] = [x * size for x in sizes[key]] if isinstance(sizes[key], list) else sizes[key] * size


def write(folder: str, size: str = "1") -> None:
    import tomli_w

    for name, vary in VARIATIONS.items():
        scenario = tomllib.loads((SCENARIOS / "rush-hour.toml").read_text())
        vary(scenario)
        shrink(scenario, float(size))
        Path(folder, name + ".toml").write_text(tomli_w.dumps(scenario))


def whole(path: str, size: str, part: str = "1") -> None:
    """The regulars boot with zeros, which a return would not send, and write as usual from the night on. The path to downtown is its uplink."""
    import tomli_w

    s, share = tomllib.loads((SCENARIOS / "whole-rush.toml").read_text()), float(part)
    s["site"][0] |= {"nodes": 6, "delay_ms": 5, "jitter_ms": 1, "loss_percent": 0.1}
    s["site"][1] |= {"delay_ms": 15, "jitter_ms": 1, "loss_percent": 0.1}
    s["time_scale"] /= share
    shrink(s, float(size))
    for name, profile in list(s["profile"].items()):
        profile["disk_write_kib_s"] /= share  # a shorter day has the same steady writes
        profile["hot_percent"] = 100 - 3 / share
        s["profile"]["hollow-" + name] = profile | {"memory_mix": {"zero": 100}, "overlay_mix": {"zero": 100}}
    night = next(phase for phase in s["phase"] if phase["name"] == "night")
    for group in s["group"]:
        group["count"] = round(group["count"] * share)
        if group["name"] in REGULARS.split():
            night.setdefault("profiles", {})[group["name"]] = group["profile"]
            group["profile"] = "hollow-" + group["profile"]
    for entry in s["phase"] + [move for phase in s["phase"] for move in phase.get("move", [])]:
        for key in entry.keys() & {"length", "at", "over"}:
            entry[key] = f"{float(entry[key].removesuffix('s')) * share}s"
    Path(path).write_text(tomli_w.dumps(s))


def load(paths: tuple[str, ...]) -> dict[str, list[Report]]:
    runs = defaultdict(list)
    for path in map(Path, paths):
        runs[path.name.split(".")[0]].append(Report(json.loads(path.read_text())))
    return runs


def true_minutes(r: Report, seconds: float) -> float:
    return seconds * r.data["time_scale"] / 60


def on_time(r: Report) -> float:
    return r.share(ON_TIME_MINUTES / true_minutes(r, 1))


def while_waiting(r: Report, key: str) -> float:
    return float(r.data.get("while_waiting", {}).get(key, 0))


# Each column's figure, and which end of it is the worse.
COLUMNS: dict[str, tuple[Callable[[Report], float], Callable[[list[float]], float]]] = {
    "On time, %": (on_time, min),
    "Regulars p50, s": (lambda r: r.arrival(50, group=REGULARS), max),
    "Regulars p99, s": (lambda r: r.arrival(99, group=REGULARS), max),
    "Slowest, s": (lambda r: r.arrival(100), max),
    "Freeze p99, ms": (lambda r: r.freeze(99), max),
    "Morning, MB": (lambda r: r.link_bytes("morning", "downtown", "down") / 1e6, max),
    "Waiting users, kbit/s": (lambda r: while_waiting(r, "kbit_s"), min),
    "Their round trip p99, ms": (lambda r: while_waiting(r, "round_trip_p99_ms"), max),
    "Violations": (lambda r: len(r.data["violations"]), max),
}


def table(*paths: str) -> None:
    def show(figure: float) -> str:
        return f"{figure:.{0 if figure >= 100 else 1 if figure >= 10 else 2}f}".removesuffix(".00") if math.isfinite(figure) else "never"

    print("| Median (worst) | Valid runs |", " | ".join(COLUMNS), "|")
    print("|---" * (len(COLUMNS) + 2) + "|")
    for name, reports in load(paths).items():
        cells = [name, f"{sum(r.data['valid'] for r in reports)} of {len(reports)}"]
        for measure, worst in COLUMNS.values():
            figures = [measure(r) for r in reports]
            cells.append(f"{show(statistics.median(figures))} ({show(worst(figures))})")
        print("|", " | ".join(cells), "|")


def plot(svg: str, *paths: str) -> None:
    from matplotlib import pyplot, ticker

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(9, 4), layout="constrained")
    first, last = 0.05, 48
    for name, reports in load(paths).items():
        minutes = sorted(true_minutes(r, wait) for r in reports for wait in r.waits())
        arrived = [m for m in minutes if m <= last]
        shares = [100 * n / len(minutes) for n in range(len(arrived) + 1)]
        axes.step([first, *arrived, last], [*shares, shares[-1]], where="post", label=name)
    axes.axvline(ON_TIME_MINUTES, color="grey", linestyle=":")
    axes.set(xscale="log", xlim=(first, last), ylim=(-2, 102), xlabel="True minutes since the request", ylabel="Moves arrived, %")
    axes.set_xticks([0.1, 0.5, 1, 2, 5, ON_TIME_MINUTES, last])
    axes.xaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    figure.savefig(svg)


if __name__ == "__main__":
    commands: dict[str, Callable[..., None]] = {"write": write, "whole": whole, "table": table, "plot": plot}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
