# A slow guest was rebooted, ran twice, and outlived its erasure

**Found by** the review of cf2d4c0.

**How it showed.** A supervisor that stood still for 5 s as its daemon started was given up for good, and its desktop booted again beside it.

**Cause.** Adoption tried once, and nothing remembered a guest that had not answered.

**Fix.** The daemon starts without such a straggler and goes on waiting for it. Until it answers, no desktop of the node is rebooted for a missing process. After `failover_after` it is killed, by an ID that is checked against a descriptor of its folder. Waiting inside the start was rejected, since the node's other desktops would lose their leases meanwhile.

**Cost.** While a straggler is awaited, another desktop of that node whose process has really ended waits too. A guest of cf2d4c0 has no ID on file, and is killed only once it answers.

**Test.** `TestAGuestThatIsSlowToAnswerANewDaemonIsWaitedFor`.
