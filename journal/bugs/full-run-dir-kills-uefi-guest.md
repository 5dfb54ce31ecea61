# A full `run_dir` hung a UEFI guest at its next move

**Found by** a tester of release 7, before it was released.

**How it showed.** With its host's `run_dir` full, a UEFI desktop was moved or put to sleep. Its swtpm died, and the desktop was held until it was stopped by force.

**Cause.** The fix of [next-swtpm-stops-uefi](next-swtpm-stops-uefi.md) took the TPM's state from memory of its own to a file in `run_dir`. swtpm maps that, and grows it when the devices are saved. Once swtpm had gone, nothing told QEMU, which waited for its answer.

**Fix.** The file is written in full as the guest starts, so a full `run_dir` refuses the start. That alone would not do, since swtpm cuts the file to what it uses. So its filter of system calls makes `ftruncate` do nothing, and swtpm maps the size that it finds. QEMU's socket now ends with swtpm's.

**Cost.** 2 MiB of `run_dir` for each UEFI guest.

**Test.** `TestTheTPMsFileKeepsAllTheRoomThatItCanNeed` and `TestQEMUIsToldOfTheEndOfItsTPM`.
