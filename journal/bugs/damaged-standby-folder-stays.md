# A folder that nothing needed could stay on a node

**Found by** the simulation, at seeds 703212, 703372, 704238 and 707318 of a run of 20,000 from 700000.

**How it showed.** Thirty seconds after the last fault, a node still had the folder of a desktop of which it was no replica. It took disk, and could hold a user's old checkpoint.

**Cause.** A damaged standby's replica is closed while it is emptied. If the ledger gave the standby up in that time, the node then had no replica to close, and only closing one removed a folder. A replica that is closed because its disk has grown had the same gap.

**Fix.** Both end in one function, which removes the folder or sets it aside if the ledger no longer wants it. All four seeds passed with it.
New random faults found a sibling: a restore under a running daemon brought back folders of erased desktops, which only a start swept. The sweep is now repeated every 10 s.

**Cost.** One listing of a folder every 10 s.

**Test.** `TestADamagedReplicaOfAStandbyThatIsGivenUpIsRemoved`, now a script in place of a seed, and `TestAnErasedFolderThatIsPutBackUnderARunningDaemonIsRemoved`.
