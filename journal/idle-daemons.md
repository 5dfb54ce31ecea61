# What a daemon spends on waking up

## The problem

A third of rush-hour.toml cost the daemons 260 core-seconds at 7bebcf16. Late in its night, with every standby fresh, they still took 0.53 cores, or 25 millicores each. Over the run that is a quarter of the whole.
Half of it was Go's scheduler and its monitor thread.

A profile cannot say who causes those, so I counted the wake-ups in Go's execution traces, of six daemons with 16 resting desktops. Each daemon started a processor 547 times a second, and the kernel switched to it 1,050 times.

| Cause | A second |
|---|---|
| A goroutine to write a message | 50 |
| A message that arrives from another node | 49 |
| A lane's watch for a stall | 43 |
| A goroutine to give a message to the event loop | 34 |
| Timers, most at an instant of their own | Over 80 |

Each new goroutine also wakes a second thread to look for work, and the first system call after a sleep wakes the monitor. So one ping woke about four threads at each end.

## What changed

- **A lone small message is written by its sender.** A datagram goes by a call that cannot wait. TLS cannot take back a record, so a connection beneath it keeps whatever the kernel refuses, and the lane's goroutine sends that.
  From the fifth message in a millisecond they are queued as before, so a busy lane still shares its writes.
- **Raft's messages and pings run on their reader,** if the loop is idle.
- **Polls fall on one beat.** Raft and the health monitor count their ticks as time, so they may not jump to the beat. Each tick is shortened by a tenth at most until it falls in. The simulation's ticks are left apart, since it should try more orders and not fewer.
- **A lane that is in use is polled** for stalls, and not woken by each write.
- **Datagrams and the lanes' reads use raw system calls,** as [stand-ins](lab-cost.md) do. Streams do not: their readers may compute for long, and a sleeping monitor neither preempts them nor polls the network.

The three builds ran side by side for 20 s, once, at a load of 75. The work includes the desktops' own writes and keys.

| For each daemon | Millicores | Switches a second |
|---|---|---|
| Before | 21.4 | 1,051 |
| With the first four, and one lone message a millisecond | 19.3 | 700 |
| With raw calls too, and four | 17.4 | 606 |

An earlier run under `perf` had 20.0, 17.6 and 16.7.

## Wrong guesses

I expected to halve the cost, and got a fifth. With two fifths fewer switches, the rest is the work itself on cold caches, spread over TLS, CBOR, Raft and the kernel's network stack.
Only fewer messages would cut that. Heartbeats, pings and knocks overlap, but each sets how soon some fault is noticed, so I left their rates alone.

| Tried, and left out | Result |
|---|---|
| `SO_RCVLOWAT` set to the rest of each TLS record (`experiments/rush-cost/low-water.patch`) | A receiver at 100 Mbit/s then wakes about once a record, and the cluster had 15% fewer switches. But a small crowded day took 36.1 and 35.9 core-seconds, against 36.7 and 34.9 beside it |
| Growing each callback's stack at its start (`grow-stack.patch`), since copying stacks was 2% | 36.7 and 35.8 in the same runs |
