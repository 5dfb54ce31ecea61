# The package's unit made every node's keys look restored

**Found by** following the manual with the package under systemd 252. No release had it.

**What showed.** A cluster of one site lost power, and one node stayed off. `site recover --not-restored`, which is the runbook's step, was refused since "the folder of its keys is a copy". Its desktops stayed down until somebody had created a file on each machine.
After a restore of the data folders alone, `site confirm` was refused in the same way.

**Cause.** The unit ran `chown -R` on `/etc/driftdesk` at every start, since `init` and `join` run as root. That sets each file's time of change, even if its owner stays the same. The keys' folder had since been given an [imprint](../marks.md), which takes that for a restore.
A site that restarts whole renews the imprint within seconds, so nothing showed unless the runbook was needed. No test runs the daemon by its unit.

| Option | |
|---|---|
| `chown -R --from=root` | Leaves out the files of a volume that comes from a machine on which the user had another number |
| Have `init` and `join` give the files away | They do not know the daemon's user, and an operator adds files too, such as the page's certificate |
| `find`, and `chown` only what has another owner | Chosen |

**Test.** The package's test runs the unit's command on a node's folder, and requires that the key's time of change stays. Under the real systemd, both cases above then went as the manual says.
