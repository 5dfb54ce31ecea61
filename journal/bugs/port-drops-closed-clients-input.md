# A closed client's input to a guest's port was cut short

**Found by** a tester of the clients.

**How it showed.** A client wrote 100,000 bytes to `connect --port` and closed, during an outage. The guest's server answered as it read, and got only a part. Nobody was told.

**Cause.** The first answer that could not reach the client reset the connection, and with it the send buffer.

**Fix.** As for a service, answers are discarded until the guest has acknowledged all the input. It costs nothing.

**Test.** `TestAStopThatResetsAPortAfterItsInputHasArrivedLosesNothing`.
