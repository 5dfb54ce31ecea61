# One operator's look at a plan widened another's `--yes`

**Found by** a tester of the fixes to names and commands.

**Cause.** The fix of [yes-unbound-to-plan](yes-unbound-to-plan.md) had nodes keep one reading of each order, whoever had read it. No release had this.

**Fix.** They keep one for each operator.

**Cost.** None.

**Since then,** nodes keep no readings at all, and its test has gone with them.
