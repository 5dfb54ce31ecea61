# A removed user's move came back after a rescue

**Found by** a tester of the core. No release had it.

**How it showed.** A user's move gave way to a rescue, during which the user was removed. The site then asked for the move again.

**Cause.** Orders looked only at the pending move, and the resumption repeated some of their checks.

**Fix.** One function cancels the pending move and the deferred one, and the repeated checks are gone. A user cannot displace an operator's deferred move, and a late order does not either.

**Cost.** None.

**Test.** `TestWhatCancelsAPendingMoveCancelsADeferredOne` and `TestALateMoveLeavesADeferredOne`.
