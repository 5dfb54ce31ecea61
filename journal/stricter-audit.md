# A stricter audit

[The last check](promises-again.md) ended with loopholes that had been opened to quiet false alarms, and with promises that no rule reached. I closed the first and took on some of the second.

| Was | Is |
|---|---|
| A desktop has rebooted if half of its filled pages differ, or for a virtual machine are zeros | It has if its process was not started to take over another's memory, which `/proc` shows. Any other process must have that memory: a virtual machine that is up may differ in a tenth of its pages |
| Any drain, full disk or slow disk excuses a missing checksum | Only a drain's move of that desktop before the watch was answered does, or a fault that stopped its owner |
| Any refusal will do for a move that names a sick node | It must name the node and the fault that this has, and come after at most one pause once an alarm is up. While the last release still runs, any will do |
| A fault anywhere at the gateway's site excuses a second of waiting | Only one at the gateway that `connect` named. And giving up a gateway with no fault is a breach |
| A full list of stalls excuses a missing reboot | Only on the last release |
| A source that is cut off may show an old epoch | Only if it says that it is in doubt, or runs the last release |
| Only desktops' orders are delayed | Also pauses, drains, uplinks, images and creations |
| | `desktop ready` is believed, and the move that follows is weighed against what it said |
| | No move goes to a node that an alarm names, and an export is a read like any other |

One thing got weaker. The client whose waits are judged used to be of either release, and is now always the new one, since the old one does not name its gateway and has [faults of its own](leaving-a-gateway.md).
The other connections are still of either release, and are held to every rule but `wait`.

## Can the new rules fail?

| Build | Result |
|---|---|
| Before orders for sites were bound | `orders`, 118 and 114 times in two whole runs. A short run had every kind: pause, resume, drain, undrain, uplink, `image rm` and `image stack` |
| A standby is always said to lack nothing | `ready`, 82 times in 4 minutes |
| One checksum in sixteen is dropped, under slow disks | `checksums`, 27 times |
| A client gives up its gateway after 40 ms | `connection`, 101 times |
| No node counts as ailing, though alarms are raised; slow disks | `outcomes`, twice: refusals after 20 pauses. **`placement` did not fire** |
| The same, with lossy ports and starved daemons | **Again nothing.** The rule read the destination from the desktop's history, which keeps that only for the latest move. Judged by where the process ran, the same record gives `placement` twice |

The rules for a virtual machine's memory, for exports, for stalls and for doubt have been seen to fail only on made-up records, in `tools/audit/check`.

## What the runs found

| Finding | What it was |
|---|---|
| A source showed the old epoch while its destination was cut off | The documented case of doubt, seen from the other side. The audit and the manual had only the source being cut off |
| A ready desktop was refused | A node's disk had been filled, and it gave up the standby 14 ms after the request. The answer had been true, so a full disk now excuses this rule. One node's full disk does cost its site those standbys |
| A ready desktop's move sent its whole memory | Its keeper had just been found short of CPU. The move then goes to another node, which does not fetch from that one, and had no copy yet. `desktop ready` now says no while such a keeper awaits its replacement. The site may also notice between the answer and the move, so the rule now waits for the alarm |
| A drain's move vanished from a desktop's history | A drain's tries share one place there, which the audit did not know |
| Two moves reported freezes of 80 ms, within stops of 3.8 s | Their source had been paused, and the cutovers came as it regained its lease. The logs have the stalls apart. The audit allowed for that only at the destination |
| A user waited 442 ms, which is within the limit | A hole in [the new repeats](leaving-a-gateway.md), now closed |

## Runs

These are the whole runs after orders were bound, as they were judged at the time. All but seed 9 had a virtual machine of eight cores to themselves. Seed 5 had no mixed stage.
The last column is the longest that a user waited beyond the usual round trip and what faults explain, among waits of over 500 ms in all. The limit is 500 ms.

| Seed | Moves | Faults | Violations | Longest wait |
|---|---|---|---|---|
| 3 | 2,479 | 103 | 0 | 61 ms |
| 4 | 2,059 | 108 | 0 | 442 ms |
| 5 | 2,466 | 91 | 0 | 61 ms |
| 6 | 2,212 | 105 | 0 | 60 ms |
| 7 | 2,532 | 104 | 0 | 59 ms |
| 8 | 2,341 | 115 | 0 | 130 ms |
| 9, at c663966 | 2,781 | 116 | 1: the ready desktop with a starved keeper | 77 ms |
| 10, at 58901da | 2,304 | 116 | 0 | 25 ms |
| 11, at 58901da | 2,541 | 99 | 0 | 111 ms |
| 12, at 58901da | 2,548 | 123 | 3: that again, and the two freezes of 80 ms | 26 ms |
