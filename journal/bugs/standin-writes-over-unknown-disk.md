# A stand-in that nobody asked for wrote over a disk of raw data

**Found by** a tester of the operator's tools.

**How it showed.** `desktop create` with no guest, of an image of encrypted data, changed 1.2 MB of the desktop's disk in 8 s.

**Cause.** `choice.Choose` took a disk on which it recognized nothing for one that holds nothing.

**Fix.** With neither a guest nor a workload, a stand-in uses its disk only if the image's layers hold no block at all. A blank start is no proof.

| Option | Why not |
|---|---|
| Never use the disk unasked, even a blank one | Nothing would be saved by it, and the notes of a desktop on a blank image would no longer outlive a reboot. |
| Refuse a `--workload` on unknown data too | A workload is a stand-in's profile, so whoever gives one has asked for a stand-in. Load tests do so on images of random bytes. |

**Cost.** A test that wants the usual workload on an image of random bytes must say `--guest standin`.

**Test.** `TestAStandInThatNobodyNamedWritesOverNothing`, `TestAStandInThatNobodyAskedForUsesOnlyABlankDisk`.
