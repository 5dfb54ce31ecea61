# A guest's port was reset before its server had read a closed client's input

**Found by** a tester of the fixes to clients.

**How it showed.** A client wrote 20 requests and closed. The guest's server answered each in 0.2 s, and got to three.

**Cause.** The fix of [port-drops-closed-clients-input](port-drops-closed-clients-input.md) reset the connection once the guest's kernel had the input. The server then died at its next answer.

**Fix.** If the client ended its data cleanly, answers are discarded until the server closes, for up to 10 s. A slower server is still reset, as over direct TCP, where the first answer to a closed client does that.

At first a stopped `connect` reset such a connection at once, since nothing shows when a server has read. But the same 10 s are no more of a guess there, so they now outlast the stop and its 5 s of grace. Only the end of the token cuts them short. A client that is still connected is reset at once, and sees that.

**Cost.** An endless answer to such a client goes on for 10 s, and so does a stopped `connect`, unless it is interrupted again.

**Tests.** `TestAGuestsServerMayGoOnAnsweringAClientThatHasClosed` and `TestAGuestsServerMayGoOnAnsweringAClosedClientAsConnectStops`.
