# A lossy port hid a full disk

**Found by** a tester of the core.

**How it showed.** A node that lost packets was not drained when its disk filled, and its desktop rebooted.

**Cause.** A node reports one ailment at a time, and the site moves nothing for lost packets or a lack of CPU.

**The fix.** [The wait itself asks for the drain](../drain-before-reboot.md), and that takes the place of any other ailment.

**Cost.** The alarm names only the disk until that is mended.

**Tests.** `TestAFullHostIsDrained`.
