# A recorded datagram is accepted once more after a restart

**Found by** the review of cf2d4c0, from reading. It is open. No kind of message is known to do harm when it is replayed.

A replay is a message that is late and repeated, which the network may cause by itself. Each kind was read for that:

| Kind | Why a late copy does no harm |
|---|---|
| Cutover, votes and verdicts | Each names its attempt's epoch, and is ignored for any other. The simulation delays and repeats them across restarts. |
| Raft, heartbeats and replicas' traffic | They travel on TLS streams, which cannot be replayed. |
| Names, revocations, pauses and purges | They are repeated until answered, so each is idempotent, and ranked by an epoch or a revision. |
| The word that a node or a site is lost | It was true when it was sent, and a loss is for good. |
| The roster | Entries are signed, and only ever added. |
| Demands and grants | A stale one holds a share of a link until it expires, within seconds. |
| Users' packets | A session takes each offset once, and only a packet with no data can open one. `TestReplaysNeverRepeatInput` checks that. |

This is from reading and from those tests. No recorded traffic was replayed at a real daemon.
Binding datagrams to the receiver's run would cost a round trip after each restart, in which a restarted node hears nothing. It would hear nothing at all over a path that is cut one way, and an expelled node would not get its farewell.

Two more ways were considered, and not built. Keeping each peer's highest number in `run_dir` would not outlast a reboot, and would put a write before each message, so a `run_dir` on a disk that hangs would stop all of a node's datagrams. Refusing those dated before the daemon's start would make it deaf to a peer whose clock is behind.

**Test.** `TestARestartedNodeTakesNoRecordedDatagram`.
