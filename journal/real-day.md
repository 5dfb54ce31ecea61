# What a real day costs

**Problem.** Everything known about a real guest came from 24 minutes of it, refreshed at fixed times. The goals were for a whole day, with the policy deciding what goes when:
half of the last release's bytes, and at most 1.2 times a single move. [docs/performance.md](../docs/performance.md#a-real-desktops-refreshes) has the results.

## The recordings

Two days were recorded side by side in 4 GiB, each 98 minutes of work and 14 idle, with a scan every minute. Two hours did not fit. Everything was tuned on seed 1, and seed 2 was only measured.
The two draw on the same photos, videos and packages in another order, so they are less independent than two users. The guests were emulated on a busy machine, and did about 120 tasks each. The ten programs to build ran out in the last quarter.

One recording had to show a guest both with and without reports of free pages. With a balloon it would have shown only the first. So the recorder reads the kernel's own record of each page from the stopped guest,
and `experiments/refresh` makes zeros of the free ones, from any size of block. The same records sort the bytes by kind of page.

The experiment plays a recording through the product's policy and codec, but it is no cluster. It counts batches and not headers, and its move is one round of what is left.
It also knows exactly when the desktop will leave. The last release looks every 8 s and the recording every minute, so that release's bytes are understated.

## How fast a standby goes stale

MB at Good to bring a standby of each age up to date, as the mean over the day's work:

| Age, minutes | 1 | 2 | 5 | 7 | 14 | 35 | 49 | 70 | 98 |
|---|---|---|---|---|---|---|---|---|---|
| Seed 1, from its first 70 minutes but for the last | 13 | 22 | 40 | | 69 | 94 | | 141 | 157 |
| The fit | 12 | 21 | 41 | 49 | 66 | 95 | 114 | 141 | 177 |
| Seed 2 | 11 | 18 | | 38 | 52 | | 99 | | 146 |

The fit is 50 MB that are written over with a time constant of 4.3 minutes, and 1.3 MB a minute that last. It overstates seed 2 by about a fifth.
Refreshed every minute, seed 2 sends 1,049 MB, of which 146 are still wanted at the end. So **86% of the churn recurs**, where the scenarios assume a quarter at most.
The memory's share stops growing at 70 to 85 MB, and the rest is new files.

`scenarios/recorded-day.toml` has that fit. Its eight hours are a straight line drawn on from 70 minutes, and its night of 43 MB is a guess: twelve idle minutes of seed 1 changed 3 MB, most of it in the first six.
The simulator has neither Dense nor the rule below, so it shows the policy of [the crowded day](crowded-day.md) alone.

| Commuters | 580 | 600 | 620 | 640 | 700 | 800 |
|---|---|---|---|---|---|---|
| On time, %, with seed 1 | | 99.0 | 97.1 | 95.7 | 92.0 | 86.8 |
| The last release's policy, at commit c5e881e | 100 | | 77.7 | | 63.8 | 58.6 |

Both stop where the bytes that last fill the link's ten hours. Only fewer of those would move that point, and they are mostly photos and packages, which no coder shrinks.

## Waiting for a page to settle

The policy took a page's first change for one that would last, as it does in a stand-in. An operating system does the opposite: it uses again what it has just used.
So a virtual machine's page now waits until it has been unchanged for some multiple of the time that is left. These are seed 1's first 55 minutes at Good, in MB:

| Multiples, for the three tiers | The whole day | Of that, the move |
|---|---|---|
| The last release | 358 | 46 |
| None | 227 | 58 |
| 1, 0.5, 0.2 | 203 | 53 |
| 3, 1, 0.3 | 193 | 49 |
| **3, 1.5, 0.7** | 181 | 51 |
| 1, 1, 1 | 169 | 59 |
| 4, 2.5, 1.5 | 168 | 62 |
| 2, 2, 2 | 164 | 61 |
| A single move | 128 | 128 |

I expected waiting to enlarge the move. Up to a point it shrinks it, probably because a page that was not sent in vain earlier is not then held back as one that recurs.

The rule goes by the kind of guest. Measuring reuse would be better, and would cover a stand-in that replays a trace. But a stand-in's scattered small writes also change pages again, at almost no cost, and counts of pages cannot tell the two apart.
The rule is off after an operator's hint and until the desktop has a usual stay, since a guess of twelve hours would hold back everything. What it costs a user who leaves early has not been measured.

## What is left

Seed 2's 98 minutes at Good, in MB. A page's kind is what it was when it was sent. Programs' pages are sorted by a guess from their words.

| Kind | A single move | The last release | Now, on an idle link |
|---|---|---|---|
| Disk | 73 | 124 | 112 |
| Programs' heaps | 31 | 82 | 34 |
| Programs' pixels | 6 | 34 | 7 |
| Programs' other pages | 8 | 57 | 11 |
| Free, in blocks of 2 MiB | 11 | 48 | 15 |
| Free, in smaller blocks | 14 | 93 | 22 |
| Kernel | 4 | 10 | 4 |
| File cache | 0 | 17 | 0 |

The largest was memory that was sent again and again, which the rule above removes. Now it is the disk, and nearly all of the miss of 1.2 is there.
On an idle link, [checkpoints](lost-site.md) send files that are later deleted, which is the price of a standby that can be booted. A link with no idle time makes few, and copies only the likeliest pages. The day then costs 1.03 times a single move, but the move is 82 MB.

Two more ideas came to nothing on 34 minutes of seed 1. Diffs of blocks against their older version saved 0.1 MB of 294. Indexing the pages that go as references, so that splices can come from them, saved 1%.

## Free pages

| What becomes zeros | First visit at 1 and 24 minutes, seed 1 | The day, 18 minutes of seed 1 | The day, 98 minutes of seed 2 | Its single move |
|---|---|---|---|---|
| Nothing | 132, 185 | 136 | 205 | 146 |
| Free blocks of 2 MiB, which a balloon reports | 127, 178 | | 193 | 136 |
| Every free page | 123, 170 | | 171 | 121 |
| A third recording, booted with `init_on_free=1` | 125, 170 | 132 | | |

The plan was a balloon with free-page reporting. QEMU answers a report by punching a hole in the memory's file, and **neither tracker sees that**: in a probe, both scans came back empty after two written pages had become zeros.
The source would have changed without the receiver knowing. Looking for holes does not mend it, since any read fills one. It would take the userfaultfd's removal events, another way for the comparing tracker, and a third model of machine.

That would buy 4 to 7%. A kernel that zeroes what it frees gives about twice as much, since most of the bytes in free pages lie in blocks too small to report. Its zeros are ordinary writes, so both ends match, and running guests are not affected.
So the project's Debian image boots with `init_on_free=1`, and the driver has no balloon. Debian's kernel otherwise zeroes each page as it hands it out, so this should cost the guest little, but its speed was not measured.
The choice was made on seed 1's first half hour, where a balloon saved the day 0.1%. Seed 2's 6% came later, and makes a better case for one in guests whose kernels cannot be told to do this.

## A standby that does not change

A lone one cost its link about 400 bytes a second, besides what the sites say to each other anyway. Little of that was the scheduler. Streams are kept for three minutes between sessions, and both ends probed each of them every second, at 208 bytes a second.
Closing them would cost a handshake of about 6 kB for each check of the keeper, and a move its warm connection. So a kept stream is probed every 12 s.
Each end decides that alone, since the kernel answers the other's probes, and so the last release needs no telling. A move that takes a stream whose path has just died loses up to 3 s.

## A first visit

Of a first visit's 121 MB, 85 are programs' memory, 24 the kernel's, 8 free and 4 files. The link is full throughout, so 3.5 times QEMU's best needs about an eighth fewer bytes.
Zeros for free pages would also help QEMU, Best cannot fill a third of the link, and Dense would take 35 cores at each end.
With the machine's load average at 60 to 75 on 32 cores, first visits took 13.1, 18.3 and 20.1 s, and QEMU's 40 to 46. That is 2.4 times by the medians, and 2.0 for the worst against QEMU's best.
