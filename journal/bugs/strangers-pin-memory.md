# A stranger could make a daemon hold any amount of memory

**Found by** the review of cf2d4c0.

**How it showed.** 150 connections that never read their answers took a daemon from 31 to 875 MiB.

**Cause.** Nothing bounded connections, calls or buffered bytes before a token was checked.

**Fix.** Package `places` shares a bounded pool, in which the holder that has most gives up its oldest place. Connections and calls sit in the strangers' pool by address until a token proves good, and then in the users' pool by token. An unproved connection may send 128 KiB. The port for nodes bounds its handshakes in the same way. Refusing newcomers when full was rejected, since a flood would then keep operators out.

**Cost.** A lock and a small allocation for each call. A flood from very many addresses can still make a handshake need repeating.

**Test.** `TestStrangersMakeWayAndAUserIsBounded`, `TestTheHolderThatHasMostGivesWay` and `TestAConnectionIsNotReadForLongWithoutAGoodToken`, and on real nodes `TestANodeClosesTheOldestOfTooManyIdleConnectionsFromOneAddress`.
