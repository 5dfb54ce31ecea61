# A plan that was read on another machine did not bind `--yes`

**Found by** the author of [the fix that it limited](yes-outruns-plan.md).

**How it showed.** One operator read a plan, and another confirmed it through another node. The order could give up more than had been shown.

**Cause.** Only the first machine's cache, and the node that answered, had the plan.

**Fix.** The command also gives what it has shown to every node that answers in half a second. A `--yes` that has read nothing itself asks its node.
Requiring a plan's ID would be exact. It was rejected again, since a bare `--yes` is the documented way for a script to accept the plan of its moment.

**Cost.** Up to half a second more for each of the three commands, while nodes are silent.

**What is left.** A node that was away, or has restarted since, binds nothing. Nor does a plan that a viewer read.

**Test.** `TestAPlanBindsAYesFromAnotherMachineAtAnotherNode`. `TestAPlanBindsAYesAtANodeThatHasRestarted` shows what is left, and is expected to fail.
