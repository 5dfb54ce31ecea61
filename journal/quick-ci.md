# A quick CI

## The problem

`.ci/run` took 31 minutes, and had refused two of the last four submissions. `go test ./...` met Go's ten-minute limit on two cores.

## What the times showed

Every step was serial, but that was not all. In the external pass, which took 635 s, the last 220 s had only `TestAFaultAtEveryStepOfACutover` left. Its subtests queued behind 250 others, and then ran for up to 320 s each.

Clusters also use far less than they were given. These are from a busy machine:

| Kind | Cores it was given | Cores it used |
|---|---|---|
| Waiting out faults in cutovers | 2 | 0.27 |
| With the race detector | 4 | 1.1 |
| Held to deadlines | 2 | about 1 |

## What was done

| Change | What it gains by itself |
|---|---|
| Four lanes on their own cores, with 0.7, 2.2 and 1.5 cores a cluster | The wall time becomes the longest lane's. Their sum is 2,850 s |
| The cutovers' tests have a lane, and a new cluster every eight steps | No tail. The slowest fault took 310 s in one cluster, and 47 s in five side by side |
| The real clusters run twice, with the race detector and with deadlines, and not three times | 100 s |
| A step that fails ends nothing | One run shows every failure. The first run hid the race detector's unit tests behind one bad path |

The whole run then took 738 s on 32 cores, with Go's modules and Debian's packages already there. Its lanes ended at 685 to 738 s.

The slow cutover subtest was no accident. A peer that is cut off 31 times has its alarm held for twice as long each time, up to 58 s, and the test waits 60 s for a whole cluster. That was a failure waiting for a slow day.

## The plain command

On two cores and from a cold cache, about 340 of the 600 core-seconds go to the compiler, the linker and vet. So tests get little: eight real clusters, one seed of each script, and six random seeds.
With 13 clusters and 20 seeds it took 306 s. It now takes 290 s. Other cores were busy both times. The margin is thin, and any test of over two core-seconds needs the tag `long`.

## Turned down

- **Untimed checks at idle priority on all cores.** The product slows its background work when cores are busy, so they would change what the timed tests do.
- **A process and two cores for each test.** Daemons would see two cores, and behave otherwise than they were tested.
- **Skipping at run time in place of a tag.** The files would still be compiled, and a skip looks like a pass.

## What repeating found

`.ci/stress` caught a tie between two timers in a new test at its first use. A test of datagrams failed in one run of seven, had passed a whole CI, and was found by chance: it was old, and the code under it had changed.
`.ci/stress` would not have run it. So repeat the old tests of a package whose code you change, too.
