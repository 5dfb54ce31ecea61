# Moves that waited for a layer blocked their node

**Found by** the review of cf2d4c0.

**How it showed.** Six such moves kept a seventh, of under 1 MiB, waiting for as long as the fetch took.

**Cause.** A waiting flow gave up its bytes and kept its session, so it ranked first and took one of six places.

**Fix.** While its receiver says that it is working, a flow claims no bytes, rate or session.

**Cost.** More than six sessions can be open at a node, though only six send.

**Test.** `TestAFlowThatCannotSendHoldsNothing`.
