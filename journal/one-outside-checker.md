# One outside checker

There were two checkers beside the lab's. `internal/lab/e2e/audit` was a test that judged as it went, through the product's Go clients.
`tools/soak` ran the binary, wrote logs and judged them afterwards. Each had its own load, faults, watcher of `/proc` and list of exceptions, in 3,900 lines together.
A new promise had to be taught to both, and neither could judge two faults at once. `tools/audit` replaces them. It was written by a model that wrote none of the product.

## Which shape

| Option | For | Against |
|---|---|---|
| Add the soak's rules to the test | Least work | Its judge had no tests and no record, so a doubtful verdict meant another run. Its client libraries are the code under test, and cannot be the last release's |
| Add the test's rules to the soak | Runs on separate machines | A fault drawn beforehand cannot be aimed at a cutover. Memory cannot be compared, or stops timed to 2 ms, across machines. Its 250 lines of shell repeat the testbed |
| **The soak's record and binary, on the test's testbed and watcher** | Every rule is a pure function with a planted breach. A record can be judged again. Either release can be the client | One machine only |

Running on separate machines is what was given up. It was a way to run the checks and not a check, and `lab drive` still does it.
The soak also made its cluster with `init` and `join`, which `join_test.go` covers. I feared that a process for each command would cost too much, but one starts in 11 ms.

## Where each check went

Where the two differed, the stricter was kept.

| From | Check | Now |
|---|---|---|
| Test | Two control pages allow a run | `one-owner` |
| Soak | Two processes work at once | `one-owner` |
| Test | A new process's epoch is higher | `epochs` |
| Both | A shown epoch never falls. The soak also wanted one host for each, and the test looked at every state | `epochs`, with both |
| Test | Concurrent reads of cells that share a block return a version from the floor to the last sent; zeros; writes of up to 2.5 MiB; a read before each write | `disk` |
| Test | The whole disk at the end, and no change where nobody wrote | `disk` |
| Soak | Cells across blocks; its own NBD client; a new `disk serve` every 15 s, which reaches an isolated host | `disk` |
| Soak | A disk request never fails. The test allowed that | `disk` |
| Both | A disk answers: within a minute for the test, and 4 s after recovery for the soak | `recovery`, at the soak's limit, unless the client's own machine was struck |
| Both | The two sides' checksums match | `checksums` |
| Soak | An arrival has checksums | `checksums` |
| Test | The old and new processes' memory differs only in the hot set | `memory` |
| Both | A ring of keys keeps its values. The soak's were 1,500 bytes | `memory`, with 64 keys of 1,500 bytes |
| Both | A reboot needs a fault. The soak wanted a crash or a long silence of the host itself | `memory`, as the soak had it |
| Both | Every increment and every byte of a reply comes once | `stream` |
| Test | Echoes of up to 16 KiB, and the notes' frames in order | `stream` |
| Both | A connection ends only at a reboot, and the user is told. The soak wanted that within a second, and the test no more often than it happened | `connection`, with both |
| Soak | A connection after a reboot finds a new counter | `connection` |
| Test | No reply during a stop, or across a reboot | `stale-output` |
| Test | Saved notes survive reboots, and a last stop and start | `notes` |
| Test | A live token is never refused or cut; a revoked one ends its session, stops within a second and opens nothing | `tokens` |
| Test | A stop over 500 ms needs a fault at the owner, or a cutover in doubt | `freeze` |
| Soak | No work for 600 ms likewise, and the fault began in the stop's first 500 ms | `freeze` |
| Both | A reported freeze over 500 ms needs a fault. The soak wanted it at the owner | `freeze`, as the soak had it |
| Test | The reported freeze is the one seen, and a long stop is among the stalls | `reports` |
| Both | A user waits at most 500 ms more. The test allowed a gateway's fault one second; the soak excused a cut only between the two ends, and no peer of a gateway that is the host | `wait`, with all three |
| Both | A desktop runs within 4 s of `failover_after`. The soak also bounded recovery after a fault's end, and wanted the last request answered | `recovery` |
| Test | Every call is answered, and the cluster is whole a minute after each fault | `recovery` |
| Test | Requests are durable, idempotent and listed in order; an ID is not taken again; a cancel returns an ended move; nothing ends unasked; only a full disk refuses | `requests` |
| Both | A possible move arrives. The soak excused any fault, and the test only a full disk | `outcomes`, as the test had it |
| Test | The arrivals are the changes of node and site that were seen | `outcomes` |
| Test | No daemon exits | `daemons` |
| Both | The run did check something | `evidence`, and the counts that the CI test demands |
| Soak | Charts of memory, descriptors, goroutines and disk; daemons that are never ended; lists of what they hold | The report, `--survivors` and `logs/`. The lists are taken at the end, and no longer every two minutes |
| Both | 13 and 12 kinds of fault | 16 kinds, and three new ones for sick machines |

New are the rules `orders`, `erasure` and `lost-site`, a virtual machine, mixed releases and overlapping faults.
