# The audit's long cut in CI

**The problem.** The audit could cut a site off for five minutes, kill a host there and flap the link, but nothing ran that. Since then every desktop has gained an off-site copy, which puts it under the lease between sites.

| Option | Cost to a run on 32 cores, computed | |
|---|---|---|
| After the single faults, in their turn of 16 cores | 3.3 minutes | |
| The same with a cut of 90 s | 1.1 minutes | It would not be the five minutes that are asked for |
| A turn of its own, of 6 cores | 1.4 minutes | Chosen. It takes 440 s and 2.4 to 2.8 cores on average, starts first, and ends before the queue does |

**The checker had a gap.** It gave a disk request four seconds at any time, so a cut could have stopped a disk unnoticed. In a long cut a request now has 500 ms, unless its host is the node that dies.

## The first five runs

All shared a machine of 32 cores whose load was between 60 and 340. All but the fourth had three cores, where the audit asks for six.
In each, the dead host's desktops stopped for 5.1 to 5.8 s, with a `failover_after` of 3 s. No other was paused, and no write was lost.

| Run | In the cut and the flapping | Verdict |
|---|---|---|
| 1 | No other disk request took over 157 ms | Passed |
| 2 | No other request or reply took over 450 ms | Failed. 1.4 s after the node was started again, one reply took 740 ms |
| 3 | No other disk request took over 201 ms | Failed. After the cut, as all the moves began again at once, one reply was 525 ms late, and every desktop was slow |
| 4, in CI | For 50 s every desktop's requests took three times as long as before, and 15 took 508 to 714 ms | Failed |
| 5 | Every desktop was slow throughout, and one disk request took 505 ms | Failed |

I take runs 3 to 5 for a lack of cores. Nothing in the nodes' logs marks those 50 s, and the other runs were not slow at that point of the cut. That is not confirmed on a quiet machine.

**Run 2 is not explained.** The same desktop answered two other connections through the wait, so neither it nor its host had stopped. Lost packets do not fit, since the timeout is at most 100 ms over the round trip and it would take six in a row.
Compilers had just filled the machine, so that one `connect` may have gone without a core. If it shows again, look at what `connect` does when a gateway of its site comes back.

## It is out of CI for now

One run of five has passed, and one failure has no cause. So the turn was taken out again, by reverting what 876552f8 did to `tools/ci`. The test and its limits are unchanged, and `go test -tags external ./tools/audit -run LongCut` runs it.

Two more runs, of b1aef3a6's code, each had six cores and a tmpfs of its own. Both passed with no violation. That supports a lack of cores as the cause of runs 3 to 5, and does not explain run 2. Neither shared its cores with other tests, as a turn in CI would.

## Back in CI

Release 7 gives it its turn again. Its first run failed for a new reason: a site that has been cut off for two minutes now refuses an admin until somebody answers for the credential at its machines. The audit's admin now does that, as the manual says. No limit changed.

It then passed on six cores of its own, and in a whole run of CI. One run on three cores had no refusal, and six waits of 502 to 831 ms, like runs 3 to 5.
