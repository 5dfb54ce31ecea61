# A guest that booted during an upgrade could not move to older nodes

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** Nodes of bd0bd81 had no detours. A guest that booted while they were out of reach got a tablet, which they could not load.

**Why it is gone.** This release does not talk to bd0bd81. It has the same devices as 044f7a6, which has detours. A release that adds a device must withhold it until every site is known to be upgraded.

**Test.** `TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade` boots a guest on this release, and moves it to 044f7a6.
