# A desktop that wrote its disk faster than the link was never refused

**Found by** the review of cf2d4c0.

**How it showed.** Rounds grew from 3.6 to 40 MB in 140 s, and the dry run had forecast 8 s.

**Cause.** Time without progress counted only once the receiver had loaded the memory, which is asked for only near the end. The dry run watched memory alone.

**Fix.** That time counts unless the move is waiting for a load that it has asked for. The dry run also watches and prices the disk's changed blocks. The gauge's refusal after 4 s still ignores the disk, on purpose: copying one large file would end a long first visit that used to arrive.

**Cost.** A long burst of writes can now end a move that would have arrived after it.

**Test.** `TestRoundsThatGrowAreRefusedBeforeAnyLoadIsAskedFor`, `TestADryRunCountsTheDisksWrites`, and for the sender's part `TestThePolicyHearsThatNoLoadHasBeenAskedFor`.
