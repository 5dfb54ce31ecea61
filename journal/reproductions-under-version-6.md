# The old bugs' reproductions under protocol version 6

Version 6 changed the lease between sites, restores, consent and the check of memory at once. To learn whether that had brought an old bug back, the reproductions of 165 bugs were run at 5b9198e8, in 172 runs with their variants. None showed a regression. The 29 about restores, twins, names and tokens passed again at ef583a63.

Fifteen more were left out: three that judge time, one that needs 10 GB, and eleven whose features or fixes are not here yet.

## What the new rules changed in them

Scripts that give a bare `--yes` got `--any-plan`, unless the plan is what they test. Those that switch a site off and declare it lost got `--switched-off` where they need it. One deletion got `--here-only`. The script that recovers a desktop from a site that is only cut off was run with the week's lease, under which the recovery is refused, and with 10 s, under which only the new site acknowledges writes.

## The first run

It shared a machine of 32 cores with all of CI, at a load of 250 to 470. Of the 172 runs 148 passed, 19 could not be set up and 5 failed.

Nineteen of those 24 passed when run again with no change, as the load fell. That is weak evidence by itself, so four of the five that had failed were also run with 7abad894 beside them:

| Reproduction | Under the crowd | Again | 7abad894, at the same time |
|---|---|---|---|
| broken-move-retried-without-limit | Not ended after 120 s | Arrived after 25, 34 and 38 s | 42, 57 and 63 s, after as many breaks |
| hung-keeper-holds-move | Held, since the new keeper kept standing still | 23 s | 21 s |
| layer-wait-blocks-moves | The attempt was abandoned | Passed | Passed |
| rounds-never-refused | Not refused after 100 s | Passed in 58 s | Passed in 59 s |
| one-writer-starves-boots | 7 s, and 27 s beside writers | 2 s and 4 s | Not run |

No control of these ran under the first crowd itself.

## Five that needed more

| Reproduction | Why | Result |
|---|---|---|
| orphan-nobody-can-decide | It waits for no alarm, and a lost site's lease now raises one | Passes with `--switched-off` |
| guest-broadcast-reaches-nodes | It asks for a flow in a stand-in's name. A guest whose settings are not QEMU's now gets none. It first looked like a regression, since 7abad894 passes, but a stand-in never connects outwards | Passes with a virtual machine |
| emptied-run-dir-hangs-disks | Its desktop never wrote to its disk, with 7abad894 either | Passes with a workload that writes, and a larger disk |
| half-upgraded-restore-revives-token | It waits for a restored, cut-off site to run its desktop, which 7abad894 does not do either | The token opens nothing while the desktop is `starting`. That is less than the script asked |
| compare-move-refused-late | It fills the guest's memory from outside, which the seal now refuses | With memory that the guest fills itself, the dry run is refused and names the tracker. The move's own refusal was not seen, and rests on its unit test |

## Left as it is

A keeper that cannot store a standby breaks a move with "the rebuilt pages do not match the batch's digest", in both releases. The move goes on at another node, but the reason points away from the disk.
