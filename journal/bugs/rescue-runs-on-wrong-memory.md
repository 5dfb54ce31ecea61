# A rescue passed ownership without checking the memory

**Found by** a reading of release 6, where the manual had it as an exception. A tester then planted writes that the tracker misses, and a user read older values on one unbroken connection.

**Cause.** A rescue whose check did not fit the pause went without one, since the alternative was a reboot. The desktop then ran for seconds before the source's audit could stop it.

**Fix.** Such a rescue's pause lasts as long as its check. [patient-rescues](../patient-rescues.md) has the options.

**Test.** `TestARescuesPauseLastsAsLongAsItsCheck` in the simulation, and `TestARescueGoesOnThoughItsChecksAreLate` on real nodes, which now requires a check in the last pause.

**Cost.** The freeze of such a rescue is the check's length, at 5 to 20 GB/s for each idle core, and is reported as that. If the tracker misses writes in every pause, the rescue never ends and the desktop reboots, as it did before once the audit had found them.
