# What the rules of version 6 cost a rush

`rush-hour.toml` ran on real processes, 7abad894 and 1bbf5c2d in turn, on a fresh virtual machine of 32 cores with its data on ext4. The seeds were chosen beforehand, and no run was repeated.
1bbf5c2d has the check of memory before RELEASE, the week's lease and the rules for restores and orders. It lacks the testers' later fixes.

| Seed | 60101 | | 60102 | | 60103 | | Goal |
|---|---|---|---|---|---|---|---|
| Commit | Old | New | Old | New | Old | New | |
| Valid | No | No | No | Yes | Yes | No | |
| Seconds that the cores waited for the host | 4,196 | 1,905 | 1,782 | 358 | 432 | 998 | |
| On time, % | 87.5 | 100 | 99.2 | 99.2 | 99.2 | 99.2 | 98 |
| Regulars' p50, s | 8.47 | 1.54 | 0.87 | 1.09 | 1.11 | 1.05 | 1 |
| Regulars' p99, s | 32.7 | 6.8 | 3.1 | 3.6 | 2.8 | 6.4 | 3.75 |
| Freeze p50, ms | 236 | 93 | 102 | 94 | 122 | 92 | |
| Freeze p99, ms | 357 | 231 | 179 | 196 | 229 | 240 | 200 |
| Longest freeze, ms | 418 | 277 | 252 | 205 | 270 | 246 | 500 |
| Violations | 109 | 5 | 0 | 0 | 13 | 0 | 0 |
| The lab's longest sync, ms | 162 | 590 | 213 | 208 | 456 | 213 | |
| CPU, s | 4,475 | 3,617 | 3,534 | 3,182 | 3,170 | 3,447 | |

Four runs were invalid, since the shaper was over 5 ms late. They are the four in which the host withheld most, so no pair compares like with like. Seed 60101 shows no gain.

The median freeze is the one steady difference. The new p99 of regulars was worse at two seeds of three, and these runs cannot say whether that is the code or the host. Only the first three violations of each run were read, and all were waits for the lab's one disk.
