# `node remove` hung while another site was silent, and blamed the disks

**Found by** a tester of release 6.

**How it showed.** The node kept a snapshot of a desktop at the silent site. The command said that its snapshots were being passed on, for as long as the cut lasted, and named nothing.

**Cause.** Only a desktop's curator, which is its host, let a node drop a snapshot.

**Fix.** A leaving node whose nudges go unanswered surveys its own site, and drops what two nodes keep there beside their replicas, which is the curator's own rule. Otherwise the drain names the desktop and its site, or says that no site has it. A leaving node nudges every four seconds, so a mended link is noticed.

**Cost.** The site has two copies, and not three, until the curator is back.

**Test.** `TestANodeIsEmptiedAndRemovedWhileAnotherSiteIsSilent` on real nodes.
