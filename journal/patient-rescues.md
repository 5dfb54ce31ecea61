# A rescue that waits for its check

A desktop whose host's disk has failed must leave or reboot. If the host has too few cores to read all of its memory in 200 ms, release 6 let it leave unchecked, and [a user could read older memory](bugs/rescue-runs-on-wrong-memory.md). One of three things must give: the check, the memory or the 500 ms.

| Option | What it gives up | Verdict |
|---|---|---|
| Refuse the move | The memory, always | One line, and every large desktop on a busy host reboots when a disk fails |
| Hold the desktop at its new host until the source's audit has matched | The 500 ms, and the memory if a write was missed or the source dies | It needs a new field in the ledger, and a rule for a source that never reports |
| Pause the process before the attempt, read it, and keep it paused | The 500 ms | A second kind of pause, which a new daemon, the list of stops and QEMU's saved devices would all have to know |
| **Let the attempt's own pause wait** | The 500 ms | Chosen |

The last changes only timers. Ownership never depends on one (M8), and the model lets a source abandon or release at any time, so it needed no change. The freeze is measured and listed as any other. A write that was missed resumes the desktop, and the next attempt carries it. The desktop's writes are already waiting for the failed disk, so its user loses little.

Two things had to follow.

- The ledger polls an attempt after 2 s, which would end the pause. A rescue's gets 10 s more, and its source asks for the poll 2 s after RELEASE, so that a fault after the check is settled as quickly as ever. A leader of 9656ac03 does not wait. I first took that to cost a retry, and a tester showed that such a rescue [never ends](bugs/rescue-beside-old-leader-never-ends.md).
- READY gets 1 s in place of 250 ms, since the check takes the cores that the last delta needs.

The first version decided on the longer wait as the attempt opened. The simulation showed a drain that became a rescue 700 ms into its attempt, so the poll now asks each time.
