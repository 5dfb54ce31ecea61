# An admin's `connect` that began on a stopped desktop followed the name to another

**Found by** a tester of the fixes to names.

**How it showed.** A request waited for a stopped desktop, which was erased and made again for another user. It ran in the new one.

**Cause.** The desktop's ID was compared only after a reboot, and a session that had heard no boot counted none.

**Fix.** An admin's session compares the ID for the first boot that it hears too, since even a desktop that was listed as running may have been replaced by then. It asks as soon as it hears that boot, so a later outage of the API drops no first request.

**Cost.** One more call. A connection that comes before its answer waits for the API, and fails if that does.

**Test.** `TestASessionThatBeganOnAStoppedDesktopReachesNoNamesake` and `TestTheFirstBootOfARunningDesktopIsConfirmedOnce`.
