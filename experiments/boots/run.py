#!/usr/bin/env python3
"""Usage: run.py BINARY SCENARIO [--neighbour] [ARGUMENTS OF lab run]

Plays a scenario's set-up alone, and says how long its desktops waited for their disks. With a binary that has trace.patch,
it also says where. --neighbour has another program write to the same disk, for 4 s of every 8.
"""
import collections
import json
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

TRACE = pathlib.Path("/dev/shm/boots-trace")
NEIGHBOUR = """while sleep 4; do for i in 1 2; do
  timeout 4 sh -c "while :; do dd if=/dev/zero of=noise$i bs=4M count=64 oflag=direct conv=notrunc status=none; done" & done; wait; done"""
Step = collections.namedtuple("Step", "name size began took")


def spread(values: list[float]) -> str:
    values = sorted(values) or [0]
    return "/".join(f"{values[int(part * (len(values) - 1))]:.0f}" for part in (0.5, 0.99, 1))


def explain() -> None:
    steps = collections.defaultdict(list)
    for file in TRACE.iterdir():
        for kind, name, size, began, took in (line.split() for line in file.open()):
            steps[kind].append(Step(name, int(size), int(began) / 1e3, int(took) / 1e3))
    bursts = [s for s in steps["write"] if s.size >= 128 << 10]
    if not bursts:
        return
    zero, first = min(s.began for s in steps["admit"]), {}
    seconds = collections.defaultdict(list)
    for s in sorted(bursts, key=lambda s: s.began):
        first.setdefault(s.name, s.began)
        seconds[int((s.began - zero) / 2000)].append(s)
    print("each 2 s, writers at once:MiB/s:longest ms", *(
        f"{len({(s.name, (s.began - zero) // 500) for s in some}) / 4:.0f}:{sum(s.size for s in some) >> 21}:{max(s.took for s in some):.0f}"
        for some in list(seconds.values())[:30]))
    print("ms, p50/p99/most: admission to first burst", spread([first[s.name] - s.began for s in steps["admit"] if s.name in first]),
          "bursts", spread([s.took for s in bursts]), "small writes", spread([s.took for s in steps["write"] if s.size < 128 << 10]),
          "large commits", spread([s.took for s in steps["commit"] if s.size > 256 << 10]), "syncs", spread([s.took for s in steps["sync"]]))
    worst = max(steps["write"], key=lambda s: s.took)
    during = lambda kind: [s for s in steps[kind] if s.name == worst.name and s.began < worst.began + worst.took and s.began + s.took > worst.began]
    print(f"worst write: {worst.size >> 10} KiB, {worst.took:.0f} ms, of which replication up to {max(s.took for s in during('replicate')):.0f}; its commits, KiB@start+ms:",
          *(f"{s.size >> 10}@{s.began - worst.began:.0f}+{s.took:.0f}" for s in sorted(during("commit"), key=lambda s: s.began)[:9]))


def main(binary: str, scenario: str, *rest: str) -> None:
    shutil.rmtree(TRACE, ignore_errors=True)
    TRACE.mkdir()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as work:
        text = pathlib.Path(scenario).read_text().split("[[phase]]")[0]
        pathlib.Path(work, "setup.toml").write_text(text + '[[phase]]\nname = "rest"\nlength = "1s"\nmeasured = false\n')
        noise = subprocess.Popen(["unshare", "--pid", "--kill-child", "sh", "-c", NEIGHBOUR if "--neighbour" in rest else ":"], cwd=work)
        said = subprocess.run([binary, "lab", "run", f"{work}/setup.toml", "--report", f"{work}/report.json", *(a for a in rest if a != "--neighbour")],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
        noise.kill()
        if not pathlib.Path(work, "report.json").exists():
            sys.exit(said[-1500:])
        report = json.loads(pathlib.Path(work, "report.json").read_text())
    lines = re.findall(r"^ *([0-9.]+)s  (\S.*)", said, re.MULTILINE)
    at = next(i for i, (_, line) in enumerate(lines) if line.startswith("booting:"))
    explain()
    shutil.rmtree(TRACE)
    print(f"valid {report['valid']}, violations {len(report['violations'] or [])}, booted in {float(lines[at + 1][0]) - float(lines[at][0]):.1f} s,",
          f"lab's sync {report['longest_sync_ms']:.0f} ms, longest wait {report['longest_disk_wait_ms']:.0f} ms")


main(*sys.argv[1:])
