# One missed survey hid an older node for a minute

**Found by** the review of 044f7a6.

**How it showed.** Nodes of the release before missed one survey of 500 ms, and a virtual machine that then booted got a pointer which they could not take over.

**Cause.** A node that had been silent was left out of surveys for a minute, even once it had been heard.

**Fix.** The survey is gone. Every release that can talk to this one has all of a guest's devices, so nothing has to be withheld. Had it stayed, guests that booted during the next upgrade would have lacked their pointer for no reason.
A later device should go by the versions that the ledgers record, in which silence cannot pass for an upgrade.

**Cost.** None.

**Test.** The review's test called the survey, and went with it. `TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade` boots a guest on this release and moves it to a node of the last.
