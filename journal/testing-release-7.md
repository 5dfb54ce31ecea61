# Testing release 7's first fixes

Seven testers, all models, read the code and ran unchanged programs. None wrote what it tested. Each find has its file in [bugs](bugs).

## Before the fixes

| Part | New bugs | What held |
|---|---|---|
| The core, with a record checked against the promises | 5, of which three held or rebooted a desktop | 405 faults, 1,380 moves and 51,245 writes, with no lost write or second owner. Eight freezes passed 500 ms, each with a fault inside it |
| Clients and connectors | 9, of which three lost or changed data | 334 random operations on two releases together |
| The operators' tools | 6, of which two booted a disk that never was | 924 comparisons of whole disks through moves, snapshots, rollbacks and an upgrade |

## Against the fixes

| Fixes | Finds | Of those, made by a fix |
|---|---|---|
| Daemons, rescues, sheets and version 7 | 5 | A rescue beside an old leader, a guest's accelerator, and a line of `move list` |
| Snapshots, rollbacks and late orders | 5 | Two broken signatures beside 9656ac03 |
| Sign-in, handovers and revoked operators | 5 | Sign out in a tab of the old release |
| Firmware and guests' flows | 3 | A full `run_dir` hung a UEFI guest, and new keys stranded a desktop at an old site |

Every one of these testers found something. Five of the eight bugs that fixes made showed only beside 9656ac03, which few fixers had run. So a fix that adds a field or a setting should be tried in a mixed cluster before it is merged.

Raising the protocol's version was not the one line that it looked. Three places meant "before version 6" and said "older than this release": see [upgrade-withholds-avx2](bugs/upgrade-withholds-avx2.md).

## Tests that were changed

The same testers read the tests that the fixes changed or deleted.

| Test | Verdict | What was done |
|---|---|---|
| The upgrades, moved from 7abad894 to 9656ac03 | As strict, but one dropped a `desktop set`, and two scripts no longer began without settings | Put back |
| Two scripts of the upgrade from version 5 | They now end at version 6, and never run 7 | Left, since no running cluster takes that step to 7 |
| Two unwrapped tests of a revoked admin | Each no longer had the input that failed | Those inputs are expected failures again, with rows |
| The lab's check of an overtaken hash | It took a write from any site as an excuse | Only its own site's counts |
| `TestAWholeUploadOutlivesItsGuest` | It no longer has a silent server | Not put back |

Nobody else has read the changes that came after these testers: the script of an open disk at a restore, the audit's admin in the long cut, the test of a client that comes back to a sleeper's disk, and what the page keeps in local storage.

## Not yet tried by a tester

- The fixes for the 18 finds above. Each has its test, and its finder's case passes.
- The fixes for backups of different moments ([mixtures](mixtures.md)), for a lost only witness, and for an open disk at a restore.
- A guest that polls by UDP, exports to a bucket, a slow proxy, an office in a cut, and a site that lags at version 5.
- Real loaders that are signed only in 2023, a real spice-vdagent, and cloud-init after a handover.
