# A waiting connection hung after the guest restarted itself

**Found by** the review of cf2d4c0.

**How it showed.** A client that only waited got no reset in 100 s.

**Cause.** A restart in place keeps the session, and the connection sent nothing that the guest could refuse.

**Fix.** Inward connections have keep-alives every 15 s, with enough probes to outlast a session's silence.

**Cost.** One small packet each way every 15 s for an idle connection.

**Test.** `TestAWaitingConnectionIsResetWhenTheGuestRestartsItself`.
