# A move that always broke was retried for ever

**Found by** the review of cf2d4c0.

**How it showed.** With a keeper that could not store, a move broke off 450 times in 120 s and filled the link.

**Cause.** Any encoded byte counted as progress, and restarted both the backoff and the ten minutes.

**Fix.** Progress across transfers is a fall in what the receiver lacks as a session begins. After five fruitless transfers the sender backs off and asks for the site's nodes in turn. After twenty that span a minute the move fails, with the last error. This is the sender's alone, so it covers any fault of a keeper and needs no new message.

**Cost.** A link that breaks twenty times in a row near a move's end now fails that move.

**Test.** `TestTransfersThatLeaveTheReceiverLackingAsMuchEnd`.
