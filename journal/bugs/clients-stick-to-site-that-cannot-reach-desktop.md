# `connect` and `disk serve` stayed with a node that could not reach the desktop's site

**Found by** a tester.

**How it showed.** Two sites lost each other, and a client reached both. A user's `connect` exited with 4 every time, though its file named a node of the desktop's site. A running `disk serve` hung until the cut healed, and `site uplink` gave up.

**Cause.** A node marks a failure that another may not have, and the client then asks it last. The check of a user's token and calls for a whole site left the mark out. In a stream it came with the error, and the client looked only at the headers.

**Fix.** Both set the mark, and the client heeds it in a stream's error too.
Leaving a node after every failure was rejected: while a host fails over, that would send clients from a good node to the dead one.

**Cost.** Each node that is tried takes about 3 s, so a file with many such nodes before a good one may need a longer `--retry-for`. A command that only reads still gives up at the first, unless it is given that flag.

**Test.** `TestAStreamGoesOnFromANodeThatCannotReachTheDesktop` and `TestANodeThatCannotReachASiteSendsItsCallersOn`.
