# An open `disk serve` went on over a disk that a restore had put back

**Found by** a tester of the operator's tools.

**How it showed.** A whole site was restored from a cold backup. The same `disk serve` reconnected, read the old data, and took more writes.

**Cause.** Open disks were ended only once another site had shown a later epoch. A boot under `disk.doubted` did not end them.

**Fix.** A client that reconnects is refused if such a boot is later than its first look at the desktop.
Raising the desktop's revision at that boot was tried first. A stale twin then contested the real desktop, and `TestTwinsFindOutFromTheirMovesWhichIsStale` failed.

**Cost.** Two nodes' dates decide, so one that is wrong by more than the restore took can hide it, or refuse new clients for as long. A restore in place that no node can tell from a power cut still ends no client.

**Test.** `TestARestoreEndsAnOpenDiskAndAPowerCutDoesNot`.
