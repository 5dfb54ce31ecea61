# The client's cache grew for ever

**Cause.** Old plans were removed only for the cluster in use, and their folder never. Nothing removed the addresses or the session files of a desktop. A machine that runs the tests makes a cluster for each.

**Fix.** One sweep, by age and for every cluster: a week for plans, and 90 days for the rest. The list of expelled nodes stays, since it protects its user.

**Test.** `TestASweepTakesOnlyWhatIsOldAndMatches`.
