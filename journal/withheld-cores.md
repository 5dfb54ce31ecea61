# The audit on a host that withholds its cores

## The problem

CI's audit failed with nine violations while 6.6 cores were busy and the host stole 17. No timer of CI's own was over 104 ms late, and yet three users waited 511, 516 and 582 ms, and six moves took over a minute.
Three earlier audits had waits of 514 to 589 ms. So narrow a range looked like one mechanism that turns a stall of 100 ms into 500. The guesses were an abandoned pause, a timer that doubles, a check that takes stolen time for idle, and a repair that holds the guest.

## What CI's record says

All those guesses were wrong. The theft began 28 s after the audit, and lasted to its end. These are medians, in ms, over periods of 3 s.

| | A small read, at the desktop's host | A small write | A user's request |
|---|---|---|---|
| Before the theft | 1.1 to 1.2 | 3 | 22 to 36 |
| Most periods of it | 25 to 60 | 60 to 150 | 55 to 120 |
| The two worst, around the first two waits | 78 and 90 | 183 and 215 | 120 and 130 |

A read has no timer and no WAN, and its slowest in those two periods took 863 ms, where the slowest request took 861. Every wakeup waited for the host, one daemon's for 26 to 66 ms on average, and a request is a chain of a dozen or more.
Nothing was paused in any of the three waits. Their range is narrow because the judge shows only what is over 500 ms, and a tail falls quickly.

The moves waited for a pause that would fit. Of their tries, 34 found no such moment, 33 were turned away by a daemon that lacked CPU or had stood still, and 20 pauses were abandoned at their deadline. Those refusals were right.
Nothing takes stolen time for idle. The rule for a pause goes by how late the daemon wakes, and `parallel` counts runnable threads, and all time that is not idle.

## The emulation

Busy loops are a poor model, since the kernel sees them and moves threads to other cores. `experiments/steal` deals a command's threads among 32 freezer groups, and stops each at random for up to 100 ms. A thread then stands still with whatever it holds, and the machine looks idle.

```sh
go build -o bin/ ./cmd/driftdesk ./tools/audit ./experiments/steal
bin/steal -after 25s -stolen 16ms -given 10ms bin/audit run bin/driftdesk /dev/shm/audit --single 70s --long-cut 0 --overlapping 0 --lose-site=false
```

If it is interrupted, it may leave empty groups under `/sys/fs/cgroup/freezer`.

Each row is one run of 50 to 90 s of faults, with seed 1, on ten cores. The nodes were in a cgroup, which turns autogroup off.

| The host | Median read, ms | Moves that took over a minute | Waits over the limit | The longest wait that no fault explains, ms |
|---|---|---|---|---|
| CI's | 25 to 60 | 6 | 3 | 582 |
| Withholds 33% (8 ms in 24) | 15 to 18 | 0 | 0 | 19 |
| 50% (12 in 24) | 31 | 0 | 1 | 523 |
| 58% (14 in 24) | 41 to 45 | 5 | 0 | 436 |
| 62% (16 in 26) | 50 | 5 | 0 | 358 |
| 58%, in 8 groups | 30 to 34 | 0, but one took 59.6 s | 0 | 314 |
| A quota of 2.5 cores, on ten | 10 | 4 | 1 | 597 |
| The same quota, on four | 37 to 44 | 4 | 6 | 679 |
| Stops everything for 100 ms, about once a second | | 0 | 1 | 622 |
| The same again | | 0 | 2 | 787 |

The last two rows were meant to show an amplifier if there was one. They found [a bug that needs no stall at all](bugs/detour-outlasts-its-cut.md), which accounts for all three of their waits. Away from faults, the slowest of 4,368 requests took 434 ms, and that one met an abandoned pause.
I do not know whether that bug caused the three earlier audits' waits, since their records are gone. It did not cause CI's.

## Where a slow request's time goes

A build for the purpose logged each packet at both ends of a user's stream. At 58%, no packet was held by the window, or by the pace for over 4 ms, and the client repeated a slow request every 100 to 200 ms. In the two that I followed, packets took 130 to 230 ms one way.

| Requests, away from faults | Count | Median, ms | Slowest, ms |
|---|---|---|---|
| Plain | 1,948 | 97 | 426 |
| The stream began anew, with no pause | 24 | 163 | 296 |
| With a pause | 25 | | 503 |

A client that changed its gateway closed the old channel at once, and so lost a reply that was on its way. One of CI's waits had such a change. I first took that for a round trip at most, and left it. During a move [it costs more](bugs/gateway-change-loses-reply.md).

## Repeating CI's audit

These are CI's plan and seed, on ten cores, with the detour's fix.

| The host | Runs | Failed | Why |
|---|---|---|---|
| Calm | 5 | 1 | [A woken host spoiled a standby](bugs/woken-host-spoils-standby.md), which has since been mended |
| Withholds 20% (5 ms in 25) | 5 | 1 | The change of gateway |
| The same, with that fixed | 1 | 0 | Its longest wait that no fault explains was 468 ms, beside other tests on its cores. That began 240 ms before a pause, with no change of gateway, and is not explained |

## What CI can do

- **Running the audit alone** gains nothing. All these runs were alone. So, nearly, was CI's: it uses 4.5 to 6.5 cores, and the queue admits nothing while the host steals.
- **Confining it to fewer cores** was worse under a quota. Fewer groups did better, but that row kept all ten real cores, which confining would not. Which model fits the real host is not known.
- The queue holds tests back at 20%. Moves still arrived in time at 33% and 50%. Nothing protects it from a theft that begins after it has.

No product can pass on such a host: it must either pause and break the freeze's limit, or wait and miss the audit's minute.
