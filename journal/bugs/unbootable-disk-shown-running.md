# A disk that cannot boot was listed as running

**Found by** a tester, with three disks: an MBR with an EFI partition and a partitioner's stub, a GPT with code left from an MBR, and a GPT with no code. Each was `running` with no alarm, and most kept a core busy.

**Cause.** The only check was a guess from the first sector, which refused two known layouts.

**Turned down.** More signatures. Those three would be refused, and a GRUB whose core is missing, an empty EFI partition or a blank disk would not. Listening to the firmware fails too: a stub hangs in silence, and OVMF speaks on the network and the console whether or not it finds a loader.

**Fix.** One rule at run time. A guest that has read under 1 MiB of its disk after 30 s of running, and written nothing, has started no system, and is `held`. Time in which its disk is busy does not count. The mark moves with the guest, and a guest of an earlier release has none.
A program that lives in a boot sector is reported too. It runs on all the same.

**A second try.** The 30 s were by the clock, and emulated UEFI works for 6.5 s of a core before its first large read. So a healthy guest was `held` if it got under a fifth of a core, as after a power cut, and the alarm's advice was to boot it again.
It must now also have had 15 s in which no thread of QEMU waited for a core. Counting processor time instead would never report a guest that has halted.

**Test.** `TestADiskThatStartsNoSystemHasAnAlarmAlsoAfterAMove`, with both firmwares. `TestAGuestThatWaitsForACoreIsGivenLongerToStart`.
