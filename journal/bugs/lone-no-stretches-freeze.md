# One peer's NO stretched a freeze after the other had crashed

**Found by** `TestAFaultAtEveryStepOfACutover` in a run of CI at 044f7a6. With a peer's daemon killed, a desktop was frozen for 914 ms, "until the ledgers settled it".

**Cause.** That run's log was not kept, so this comes from reading, and from a script that gives the same symptom. A peer said NO once OPEN was 50 ms late, which a short wait for a core at the new host is enough for.
The source needs NO from both peers, and the host needs OPEN from one. With the other peer dead, that NO freed nobody, and took away the only OPEN. The ledger steps in at 500 ms, and later if the dead peer led it.

**Fix.** A peer says NO only once it knows that the other has waited in vain too (M7). That replaces the exception for a peer that had yet to seal. The model has a search in which no ledger helps, and a counterexample without the rule.

**Turned down.** To resume on NO from the host and one peer is unsafe: the silent peer may have logged OPEN, and any report of that gives MOVED. A new message between the peers would make each node of 044f7a6 log a warning, so they pass RELEASE on, which it ignores.

**What stays.** If the host is late and a peer dies in the instant between the two NOs, the ledger settles it as before.

**Cost.** A source whose new host is silent resumes one trip across the LAN later.

**Test.** `TestAPeerLogsALateOpenWhenTheOtherHasCrashed`.
