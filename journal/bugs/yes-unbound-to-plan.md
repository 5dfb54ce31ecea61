# A plan that was read on another machine did not bind `--yes`

**Found by** the author of [the fix that it limited](yes-outruns-plan.md).

**How it showed.** One operator read a plan, and another confirmed it through another node. The order could give up more than had been shown.

**Cause.** Only the first machine's cache, and the node that answered, had the plan.

**First fix.** The command gave what it had shown to every node that answered in half a second, and a `--yes` that had read nothing asked its node. That kept the bare `--yes` of scripts.
It bound nothing at a node that had been away or had restarted, nor across operators, nor to a plan that a viewer had read. It also bred [others-reading-widens-yes](others-reading-widens-yes.md).

**Fix.** Nodes remember nothing. An order carries the risks that it accepts, from a plan that was read on its machine or from `--plan ID`, or else it says `--any-plan`. With none of these it may give up only what it names itself.

| Option | Why not |
|---|---|
| Keep the readings on the nodes' disks, and ask them all | The nodes that showed a plan and those that take its order need have none in common, least of all at a site that needs recovering |
| Refuse a bare `--yes` only on a terminal | An operator's wrapper has none |
| Refuse every bare `--yes` | It would break, for no gain, the scripts that retire an empty site or end a wait with `--not-restored` |

**Cost.** A script that accepts losses unread needs `--any-plan`. A refusal counts as a reading, so one that repeats the command goes on as before.

**Tests.** `TestAPlanBindsAYesAtANodeThatHasRestarted`, `TestAnOrderWithNoPlanGivesUpOnlyWhatItNames` and `TestAPlansIDAcceptsThatPlanOnAnyMachineAndNoOther`.
