# A host that is put back together with its marks can lose writes

**Found by** the author of the fix that it limits, from reading.

**How it shows.** A host's `data_dir` and `run_dir` are both restored with no reboot, one peer is behind, and the other is silent as the daemon starts. Acknowledged writes are then lost, with only one old disk.

**Cause.** The [marks](../marks.md) that would show the restore have gone back too. The host then relies on its peers, and waits only a second for one that is silent.

**Status** open. Waiting for both peers would close it, and would stop a desktop's writes at every restart of a daemon while a peer is down. No other fix was tried. Restore only `data_dir`, or reboot after a restore.

**Test.** `TestAHostPutBackWithItsMarksLosesNoWriteWhileItsCurrentPeerIsSilent`.
