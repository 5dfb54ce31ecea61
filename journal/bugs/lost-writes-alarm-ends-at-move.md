# The alarm about lost writes ended when the desktop moved

**Found by** a tester.

**How it showed.** `status` said that a desktop may lack acknowledged writes, until it moved to another site, as a commuter does unasked.

**Cause.** The doubt stays in the record of the site that had it, and `status` looked only at residents.

**Fix.** That site has the alarm for the whole day, wherever the desktop is.

**Cost.** None.

**Test.** `TestAPowerCutRaisesAnAlarmOnceTwoDisksAreRestored`.
