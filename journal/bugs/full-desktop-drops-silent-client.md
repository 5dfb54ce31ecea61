# A full desktop drops a client that has been silent for 5 s

**Found by** the review of cf2d4c0.

**Status** open.

**How it shows.** A desktop has all the clients or connections that it can take, and another comes. A client that has been out of touch for 5 s then loses its connections, where five minutes are promised. It is told, with a reset.

**Cause.** The desktop cannot tell a client that sleeps from one that has crashed, and its places are a fixed part of its memory.

**Why it is not fixed.** Refusing the newcomer is a small change, but then a user whose laptop has died with every place taken is shut out of their desktop for five minutes. `TestDeadClientsMakeWay` and `TestADeadClientsConnectionsMakeWay` hold the desktop to letting them in. More places would only move the limit. A way to keep both is for a client to name the session that it replaces, which needs state on the user's machine and does not help from a second one. It has not been tried.

**Test.** `TestASilentClientKeepsItsConnectionsInAFullDesktop` is expected to fail.
