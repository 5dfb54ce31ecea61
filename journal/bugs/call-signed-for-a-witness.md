# A call was signed for each node that its client only asked about another

**Found by** the race detector, in `desktop list`, in one of two runs of CI.

**How it showed.** Two goroutines wrote one call's signature. From reading, the call could also count as sent before it was, and so try no other address.

**Cause.** Before a client uses a connection, it asks other nodes whether that one has been removed. Those requests had the call's context, and so its trace, whose hook signs the call for the node that it has reached.

**Fix.** They take only the context's cancellation.

**Cost.** None.

**Test.** `TestACallHearsOfNoConnectionToAWitness`.
