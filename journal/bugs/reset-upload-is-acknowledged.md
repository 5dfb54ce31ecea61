# An upload that its server had turned down was acknowledged to its end

**Found by** a tester of release 7, before it was released.

**How it showed.** A server read 14 KB of 200 KB, ended its own data and closed. The guest had its FIN acknowledged, and saw a clean close.

**Cause.** When its socket failed, the holder dropped the receipt that held the acknowledgement back, and counted on the router to reset the guest. But once both ends have ended their data the router sends no reset, and acknowledges the next FIN. The same befell a FIN that came only after the failure.

**Fix.** Such a receipt is now void, and stays while the router has the flow. Once the guest has all of the server's answer, the holder sends it a reset in place of the acknowledgement.

**Cost.** A guest that writes to a server that has closed now meets a reset, as it would with no relay.

**Test.** `TestTheEndOfAnUploadIsAcknowledgedOnlyOnceItsServerHasIt` and `TestAnEndThatComesAfterItsDataWasLostIsNotAcknowledged`.
