# A desktop that rebooted under an open `connect` did not sleep

**Found by** a tester of the core.

**Cause.** The client began a new session after the reboot, and said farewell only for that. The old one counted as a silent user for 20 minutes.

**Fix.** A visit ends when another session comes on the same channel. A farewell from the client could be lost, and older clients would send none.

**Test.** `TestASessionEndsWhenItsClientBeginsAnother`.

**Cost.** None.
