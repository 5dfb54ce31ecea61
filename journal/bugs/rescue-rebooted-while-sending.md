# A desktop was rebooted while its rescue was sending at full rate

**Found by** a tester of the core, who followed the lead of a rescue that was rebooted when it had sent half.

**How it showed.** The host's disk filled, and the rescue needed longer than `failover_after`. The host resigned in mid-transfer if two earlier drains had been called off, however long ago, or if the destination was reloaded meanwhile.

**Cause.** A host waits for its drain only while that makes progress. It ignored the third and later tries, by a number that the history carries over from any earlier drain. And progress meant less left than ever in that move, while a new session inside a site begins from the whole memory.

**Fix.** The host counts tries itself, anew for each drain and as that becomes a rescue. Each of a move's first three sessions has its own mark.

**Test.** `TestAHostWaitsForItsDrainOnlyWhileThatMakesProgress`, which has both triggers, and a transfer that begins again for ever.

**Cost.** A rescue that can never end may be waited for through six sessions, where it was two.

## Rebooted while hashing

The tester of this fix found rescue-rebooted-while-hashing. A desktop that has never moved must have its memory hashed before a byte is sent, which on a busy host outlasted `failover_after`. The first three passes over the memory now count as progress. The same test has that, and passes that never end.
