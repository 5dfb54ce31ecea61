# A drain that could not begin at once never began

**Found by** a tester of the core.

**How it showed.** A host's disk filled while a neighbour restarted or was drained. It was never drained itself, and its desktop rebooted.

**Cause.** The ledger looked for a drain only on a change to the ailing node.

**The fix.** It looks after every entry, unless an operator has ended that node's drain. Time in which a peer was down does not count against the drain.

**Cost.** While a peer comes back, a desktop that cannot be moved waits up to `failover_after` longer for its reboot.

**Tests.** `TestAFullHostIsDrained` and `TestAnAilingNodeThatIsUndrainedKeepsItsDesktopUntilThatWaits`.

**What did not work.** Beginning the drain was not enough. The simulation showed that a peer could not catch up from a host whose disk refused writes, since `Replica.show` waited for a sync. It now shows those writes from memory.
