# Senders forgot their standbys at each sleep, and the policy never heard of one

**Found by** [setting real nodes' bytes beside the simulator's](../real-lived-day.md#the-bytes-beside-the-simulators), before any release had sleep.

**How it showed.** The lived day was 6 to 9 points under its simulation, and sleep gained nothing on real nodes. No answer was wrong.

**Cause.** A sleep and a waking each begin an epoch, and all that a host knows of sending a desktop lasted for one. The simulator kept it. Only the simulator set `Situation.Asleep`, too.

**Fix.** A sender takes over its predecessor's mirror and the pages' history, on the same node and only through a save. The situation is read from the record.

**Tests.** Those in `move/send/succession_test.go`, `TestTheNextEpochKnowsWhichPagesKeepChanging` and `TestThePolicyHearsThatADesktopIsAsleep`.
