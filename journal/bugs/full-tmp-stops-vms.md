# A full temporary folder kept virtual machines down

**Found by** a tester of nodes' file systems, at 044f7a6.

**How it showed.** A virtual machine stayed `starting` on a node whose own folders had room.

**Cause.** The library that makes the cloud-init seed stages it in the system's temporary folder.

**Fix.** A guest's process has its own folder as its temporary one, so a daemon and its guests need no other.

**Cost.** None.

A boot that keeps failing for some other reason [goes elsewhere](failing-boot-stays.md).

**Test.** `TestAGuestNeedsNoTemporaryFolder`.
