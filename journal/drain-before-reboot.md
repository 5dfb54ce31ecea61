# The wait that would end in a reboot asks for a drain first

A host gave a desktop up when its requests had waited for the host's disk alone. It was drained by other rules: its readings had to stand out, and nothing else in the site could be ailing, drained or moving.
Wherever the two disagreed, a desktop lost its memory although a live move would have taken a second. A tester of the core found four such gaps, and disks that give errors were a fifth.

| Option | Gaps closed, of five | Against it |
|---|---|---|
| Lower the factor for full disks, and rank the ailments | 2 | Two sets of rules remain, which can disagree again |
| Never give a desktop up unless a drain has been tried | 0 | The reboot becomes a wait with no end |
| Let the clock that leads to the reboot make the ailment urgent (chosen) | 5 | A new field in the ledger, and several nodes may be drained at once |

The ailment is urgent after 2 s if a reading explains the wait, and otherwise after half of `failover_after`, so that a busy moment drains nobody. Disk errors count as a wait.
An urgent drain needs only three nodes up. An operator's pause of the site's moves does not stop it.
