# Running desktops waited for their disks while many others booted

**Found by** the review of cf2d4c0.

**How it showed.** 80 desktops that booted at one site, and each wrote 48 MiB, made writes wait up to 0.9 s with no fault.

**Cause.** Each desktop could have 8 MiB in flight, on cores and on one connection to each peer that all share. The gate for boots let all of them through before any write had waited, and none waited over 10 s.

**Fix.** Bursts of writes share a window of 16 MiB, which a write that comes alone passes. A boot waits until that window is calm, and two at a time may be too young to have shown in it.
Each row is one run of the review's scenario on six cores of a busy machine, with the lab's own pacing taken out.

| Build | Waits over 500 ms | All had booted after |
|---|---|---|
| Before | 657 | 13 s |
| The window, and ten boots a second | 456 | 11 s |
| Three places for young boots | 141 | 12 s |
| Two places, and a calm that has lasted 100 ms | 13 | 11 s |
| Calm at a quarter of the window, two runs | 8 and 29 | 11 s |

In the last row, all the waits that the lab printed, 8 and 10, came as it read all 80 disks back at once, and none as they booted.

**Cost.** A node boots at most five desktops a second. A write in a burst takes a timer and two locks.

**Left as it was.** Reads are not paced, and reboots after a fault wait for no turn.

**The lab** no longer paces boots, or the moves of a set-up. On eight cores of their own, the review's scenario and the set-up of day-crowded.toml (164 boots, then 156 moves at once and back) each had no violation in one run.
Fewer cores were not tried again. It still paces churn and reading back, which are its own work.

**It came back** on 32 cores, where one disk serves every node: a window that counts bytes cannot know what the disk takes in a second. Boots now go by how long writes and syncs wait,
one at a time, and reboots start eight at a time. [crowd-of-creates](../crowd-of-creates.md) has the measurements.

**Test.** `TestACrowdOfBootsMakesNoWriteWaitLong` in `internal/base/pace`, which models the crowd. With two places and 2 s of patience, its case of a shared disk waits 900 ms.
