# Connections that waited for their turn filled the desktop

**Found by** a tester of the fixes to clients.

**How it showed.** A script sent each request on a connection of its own. Of 300 that it sent during an outage, 167 to 259 arrived. With no fault, at 100 a second over a round trip of 80 ms, 712 of 2,000 were dropped.

**Cause.** The fix of [console-commands-reordered](console-commands-reordered.md) passed one turn in each round trip, and each connection that waited held one of the desktop's places.

**Fix.** A turn passes once the session has the input. That alone mended the second case, but still lost 20 of the 300. So a connection also dials only once it is among the next 48.

**Cost.** One `connect` opens at most 48 connections to a service in a round trip. Guests' ports and `web` have no such bound. Input too long to be sent in one go may overlap the next connection's, except at a console, which holds the others back.

**Tests.** `TestATurnPassesWithoutWaitingForTheDesktop` and `TestConnectionsThatWaitForTheirTurnDoNotFillTheDesktop`.
