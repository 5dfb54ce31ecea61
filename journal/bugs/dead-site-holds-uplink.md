# Moves to a dead site took the uplink

**Found by** the review of cf2d4c0.

**How it showed.** Behind twelve moves to a stopped site, a move of 7 s sent 1.5 MiB in 45 s.

**Cause.** A flow claimed its full rate for as long as the other scheduler had never answered, and each retry was a new flow.

**Fix.** It claims nothing once that answer is 500 ms late, and nothing from the start after a transfer has broken off.

**Cost.** A retry waits one more round trip for its full share.

**Test.** `TestAFlowThatCannotSendHoldsNothing`.
