# Inward connections beyond 512 got no reset when their client went

**Found by** a review of 044f7a6.

**How it showed.** Of 1,124 uploads of a client that went, the guest was told of 512, and its programs waited on the rest.

**Cause.** The supervisor followed only as many as the table that moves with the guest has room for.

**Fix.** It follows them all. Those that a move leaves out of the table are noted again at their next data. Refusing the 513th connection would have broken programs that work today.

TFTP failed too, since its server answers from a new port. A flow to port 69 now follows the first port of that server to answer each request.

**Cost.** A map entry for each connection. A TFTP request to a closed port times out, where it was refused.

**What is left.** A connection that did not fit the table's 1,024 at a move, and has sent nothing since, gets no reset. Other UDP answers from another port are still dropped.

**Test.** `TestTheGuestIsToldOfEveryUploadOfAClientThatGoes` and `TestATFTPTransferFollowsItsServerToANewPort`.
