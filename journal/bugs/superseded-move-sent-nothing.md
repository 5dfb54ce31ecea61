# A superseded move was said to have sent nothing

**Found by** the review of cf2d4c0.

**How it showed.** A move that had sent 46 MiB showed "Sent 0 B" once a later request replaced it.

**Cause.** Only a move's sender has its figures, and gave them only when it ended the move itself. A later request or a drain ends a move in the ledger, without the sender.

**Fix.** When the sender sees that its move has ended without figures, it sends them. From protocol version 3 the ledger adds them to the move, and records `move.measured`. Putting the figures into the later request was the other choice, but would have mended only that one cause.

**Cost.** One more ledger entry for each such move. The figures follow the end by a commit, and are lost if the host dies or a cutover opens in between. A move that goes on after its desktop has stopped or rebooted still counts its bytes from then.

**Test.** `TestAMoveThatIsCutShortKeepsWhatItSent`.
