# A guest that ejected its disk and restarted at once never booted

**Found by** a tester of the fixes to clients.

**How it showed.** It was shown as running, and had not booted after 80 s.

**Cause.** Devices are put back once a second, and the firmware looks for a disk only once.

**Fix.** The machine is reset again if its disk is put back after a restart. A pause that falls in that very second does the same, and lets the machine run for the reset.

**Cost.** Such a boot takes up to a second longer, and such a pause three more calls of the monitor.

**Test.** `TestAGuestThatEjectsItsDiskAndRestartsAtOnceBoots` and `TestAGuestThatEjectsItsDiskAndRestartsJustBeforeAPauseBoots`.

## An ejection that is told late

**Found by** a whole run of CI, in which the second test waited five minutes for a prompt. It did not fail in 210 repeats on full cores. A variant that pauses at a random time hung 2 times in 49, with nothing on the console after the restart.

**Cause,** inferred. The supervisor reset the machine only if QEMU's last `RESET` was later than its last `DEVICE_DELETED`. QEMU sends that only once it has freed the device, and more than once for one disk. In 136 further runs the reset was mostly 1 to 3 ms later, and once it was earlier.
That one run had the fix, and booted. No run that hung had the two times logged, so the cause is not proved.

**Wrong guesses.** That the new steps of the guest's clock upset its kernel's boot: the hung guests never reached the kernel. That a pause met the firmware's own second reset: 57 pauses within 6 ms of a reset all booted.

**Fix.** A restart up to a second before the news of an ejection counts too. `TestARestartCountsThoughQEMUTellsOfTheEjectionAfterIt` plays both orders against a scripted monitor.
