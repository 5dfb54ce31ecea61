# What protocol version 3's fixes cost in time

cf2d4c0 and d07f534 ran in turn, three times each, on one 32-core AMD EPYC machine that did nothing else. Each cell gives the runs in order.

```sh
go run ./experiments/disk -rounds 1 -length 1500ms -only '^write 4 KiB.*random'
driftdesk lab run freeze.toml --report out.json   # scenarios/freeze.toml with repeat = 5
```

| | cf2d4c0 | d07f534 |
|---|---|---|
| 4 KiB writes a second at the guest's socket, depth 1 | 1,059, 1,151, 1,127 | 1,123, 1,150, **724** |
| The same at depth 32 | 9,349, 9,857, 9,640 | 9,839, 9,918, **8,021** |
| qemu-nbd beside it, depth 1 | 2,847, 2,773, 3,481 | 2,756, 2,948, 2,486 |
| qemu-nbd, depth 32 | 3,698, 3,792, 3,608 | 3,984, 4,064, 3,017 |
| Median freeze of 50 writers' moves, ms | 145, 144, 145 | 145, 147, 146 |
| Their longest | 199, 218, 227 | 179, 207, 231 |
| Median freeze of 10 readers' moves | 154, 165, 158 | 159, 157, 158 |
| Their longest | 209, 207, 210 | 189, 183, 202 |

Every move arrived, and no run had a violation. The third run of d07f534 wrote a third slower at depth 1. qemu-nbd was slowest in that run too, but by less, so the disk does not explain all of it. It was not repeated.

cf2d4c0's copy of the experiment could not import its own image, so both sides used the later one. Virtual machines' freezes were not timed. The costs in availability are in each bug's file.

## The later fixes

cf2d4c0 and 5f5b314 ran in the same way.

| | cf2d4c0 | 5f5b314 |
|---|---|---|
| 4 KiB writes a second at the guest's socket, depth 1 | 914, 1,033, 933 | 1,040, 961, 979 |
| The same at depth 32 | 7,148, 8,923, 8,837 | 9,290, 8,714, 8,863 |
| Through `disk serve`, depth 1 | 551, 706, 683 | 626, 606, 634 |
| The same at depth 32 | 6,090, 7,589, 7,296 | 7,260, 6,960, 7,092 |
| Median freeze of 50 writers' moves, ms | 147, 149, 151 | 145, 146, 147 |
| Their longest | 179, 230, 239 | **291**, 201, 212 |
| Median freeze of 10 readers' moves | 161, 159, 158 | 170, 154, 154 |
| Their longest | 204, 253, 203 | 251, 218, 185 |

Every move arrived, and no run had a violation. The runs of one commit differ by more than the two commits do. Virtual machines' freezes, and cutovers onto two replicas, were not timed.

## With the fix for slow readers

cf2d4c0 and fff2ad1 ran in the same way, since [that fix](bugs/slow-reader-taken-for-outage.md) is on the path of writes.

| | cf2d4c0 | fff2ad1 |
|---|---|---|
| 4 KiB writes a second at the guest's socket, depth 32 | 8,741, 10,350, 10,422 | 9,380, 10,209, 10,517 |
| Through `disk serve`, depth 1 | 859, 788, 734 | **644**, 807, 819 |
| The same at depth 32 | 6,585, 8,494, 8,214 | 7,485, 8,289, 8,274 |
| Median freeze of 50 writers' moves, ms | 147, 145, 143 | 144, 145, 145 |
| Their longest | **288**, 182, 180 | 200, 188, 195 |
| Median freeze of 10 readers' moves | 157, 154, 153 | 151, 165, 151 |
| Their longest | 199, 219, 208 | 240, 199, 244 |

Every move arrived, and no run had a violation. A [later fix](bugs/vm-unmovable-after-run-dir.md) adds one command of QEMU's monitor to a virtual machine's freeze, which was not timed.
