# A rescue passed ownership without checking the memory

**Found by** a reading of release 6, where the manual had it as an exception. A tester then planted writes that the tracker misses, and a user read older values on one unbroken connection.

**Cause.** A rescue whose check did not fit the pause went without one, since the alternative was a reboot. The desktop then ran for seconds before the source's audit could stop it.

**Fix.** Such a rescue's pause lasts as long as its check. [patient-rescues](../patient-rescues.md) has the options.

**Test.** `TestARescuesPauseLastsAsLongAsItsCheck` in the simulation, and `TestARescueGoesOnThoughItsChecksAreLate` on real nodes, which now requires a check in the last pause.

The tester's case passes, with a freeze of 659 ms for 4 GiB on crowded cores. Its desktop may still be rebooted for a mismatch. By reading, that is because its writer is another process, which goes on writing to the source's memory after the pause and the check.

**Cost.** The freeze of such a rescue is the check's length, at 5 to 20 GB/s for each idle core, and is reported as that. If the tracker misses writes in every pause, the rescue never ends and the desktop reboots, as it did before once the audit had found them.
