# A stopped connect dropped the input of a client that had left an answer unread

**Found by** a tester of the clients.

**How it showed.** In a short outage, a client wrote 100 requests and closed. `connect` was stopped, exited with 0, and none arrived.

**Cause.** Such a close reaches the other end as a reset, after all the data. Only a clean end was followed by a wait for the desktop's acknowledgement.

**Fix.** That wait follows any end of the client's input.

**Cost.** A TCP client's reset reaches a guest's port behind its data, and so up to 10 s later.

**Test.** `TestAStopWaitsForTheInputOfAClientThatLeftAnAnswerUnread`.
