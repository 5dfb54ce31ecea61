# A host believed any gateway that named a token

**Found by** a reading of the manual's limits.

**How it showed.** A stolen node could connect to any user's desktop, with an ID that every viewer can list.

**Cause.** Only the gateway saw the token.

**Fix.** The client signs a [ticket](../signed-calls.md#connections), which the host checks. For an old bearer token the gateway shows the token itself, once some operator's credential is a key. Only that shows that no gateway is too old to do so.
A node that poses as the host gets tickets too. So copies of input count only from the node that the ledger has as handing the desktop over.

**Cost.** 136 bytes in four packets, and one check at the host, for each client in 20 s and at each new host. A client whose clock is over 5 minutes from the host's repeats a packet after each move, and every few minutes.

**Test.** `TestAHostTakesNoGatewaysWordForAToken` and `TestANodeThatPosesAsTheHostCannotUseTheTicket`.
