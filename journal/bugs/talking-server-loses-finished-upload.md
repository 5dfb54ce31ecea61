# A finished upload was lost if its server talked after the guest had gone

**Found by** a tester of the clients.

**How it showed.** A guest sent 1,000,000 bytes, ended its data and was stopped. A slow server that sent a byte of progress each second got about 650,000, and a reset. A silent one got everything.

**Cause.** The server's bytes had nowhere to go. The holder's relay took that for a failure, which leaves the rest of an upload 5 s. The router's relay did the same if the guest had reset those bytes after ending its data. If the guest had stopped, it left them unread, which could hold the server up.

**Fix.** Both relays drop what a server says to a guest that has gone. Whether the upload is whole decides alone how long it is kept, as for a silent server.

**Cost.** What is dropped has crossed the uplink. That ends once the server's machine has the upload, or has taken none of it for five minutes. What the server sends after that is reset.

**Test.** `TestAWholeUploadReachesAServerThatTalksAfterTheGuestHasGone` and `TestTheRouterKeepsAWholeUploadForASlowServerThatTalks`.
