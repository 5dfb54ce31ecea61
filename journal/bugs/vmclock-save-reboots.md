# A virtual node that is only saved and resumed reboots its desktops

**Found by** the second fix for [put-back-with-memory](put-back-with-memory.md), which recorded it as a cost.

**Status** a [limit](../assumptions.md). No code was tried, for the reason below.

**How it shows.** The hypervisor's count of loads rises, so the node begins a new incarnation. Its desktops lose their memory, and no write.

**Cause.** The count rises alike whether or not the machine ran on after it was saved.

**Why asking the peers is no fix.** They can confirm that they have no later write, as under D8. But a machine that ran on may have answered its users, or sent to outside servers, with no write and between two pings. No peer sees either.
Resuming would then take the desktop's memory back within one epoch, and tell nobody. A reboot loses more, but its users are told, and the epoch rises.

Telling the two apart would need each byte that leaves a desktop to be noted at another node first, which adds a round trip to every reply. Drain a node before you save it.

**Test.** `TestANodeThatIsSavedAndResumedRebootsItsDesktops`.
