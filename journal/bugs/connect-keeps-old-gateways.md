# connect never learned of new nodes

**Found by** the review of cf2d4c0.

**How it showed.** It hung once the nodes that it had started with were replaced.

**Cause.** The gateways were listed once.

**Fix.** They are listed every five minutes, and sooner while the desktop is silent or its host is not in the list. A site that has joined is measured too.

**Cost.** One more call for each client every five minutes.

**Test.** `TestAClientLearnsOfGatewaysThatHaveJoined`.
