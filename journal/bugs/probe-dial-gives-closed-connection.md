# A stand-in could be given a closed connection to the lab

**Found by** a reading of the code.

**How it showed.** It was never seen. A stand-in would have run with nobody hearing its reports.

**Cause.** `probe.Dial` closes its connection when its time runs out, and did not look whether that had happened as the first orders came.

**Fix.** It fails unless it has called that off in time.

**Cost.** None.

**Test.** `TestAGreetingWhoseTimeRunsOutGivesNoClosedConnection`.
