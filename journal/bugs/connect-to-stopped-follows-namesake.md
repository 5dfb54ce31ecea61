# An admin's `connect` that began on a stopped desktop followed the name to another

**Found by** a tester of the fixes to names.

**How it showed.** A request waited for a stopped desktop, which was erased and made again for another user. It ran in the new one.

**Cause.** The desktop's ID was compared only after a reboot, and a session that had heard no boot counted none.

**Fix.** A session whose desktop was not running when it began compares the ID before its first connection too. One whose desktop was listed as running, but was never heard before it was replaced, still relies on its inquiries into the silence. Comparing always would drop a first request whenever the API is out of reach.

**Cost.** That connection waits for the API, and fails if that does.

**Test.** `TestASessionThatBeganOnAStoppedDesktopReachesNoNamesake`.
