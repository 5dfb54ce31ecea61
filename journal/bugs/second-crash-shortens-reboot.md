# A second crash before the boot hid the first part of a stop

**Found by** a tester of the core, in a storm of faults.

**How it showed.** A stop of 24 s was listed as 2.4 s.

**Cause.** Each revocation of a host began the outage afresh.

**Fix.** A reboot that is under way keeps its beginning and its cause.

**Cost.** The second fault is only in the node's events.

**Test.** `TestARebootThatIsInterruptedCountsFromItsFirstFault`.
