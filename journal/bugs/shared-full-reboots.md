# Three disks that filled at once rebooted desktops

**Found by** a tester, in the first fix for [full hosts](full-host-reboots-its-desktops.md). It was never released.

**How it showed.** Another program filled all three disks for 45 s. Up to five of twelve desktops were killed, with nowhere to boot.

**Cause.** That fix keeps a full node up while it hosts desktops. A host took a peer that is up for one that can write.

**Fix.** A host's clock does not run while a peer's disk is below its floor.

**Cost.** A host whose disk fails waits for that peer to have room, or to be replaced.

**Test.** `TestAHostWhosePeersAreAsFullKeepsItsDesktop` in `internal/lab/sim`.
