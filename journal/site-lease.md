# The lease between sites

A site that is cut off cannot be told that it is lost, so it must stop by itself before another boots its desktops. Rules R10 and R11 are the result.

## Whose word a desktop needs

| Option | Against |
|---|---|
| Any one other site's | Two sites that are cut off together, and both declared lost, keep each other running. The model shows it |
| That of every site with its standby | One dead site pauses desktops all over the cluster |
| A majority's | With half the sites down, desktops pause whose standbys are all in reach |
| A majority's, or else all its standbys' | Chosen. A desktop with no standby needs none, and one dead site of three or more pauses nothing elsewhere |

## What no lease can do

Split the sites into two parts, with a desktop in one and its standby in the other. Neither part can tell a cut from the other's end.
So if an operator may recover the desktop in the second part, either the first pauses it whenever the second is down, or it may run twice. The rule pauses it unless its part is a majority.
So a recovery waits for an operator's word that the first part is off, unless that is known to be no majority (R12). [The bug's file](bugs/declared-lost-site-still-runs.md#why-a-desktop-runs-once-by-default) has the argument.

In a cluster of two, each site pauses its desktops that have standbys while the other is down. A tie-break would spare one site, whose desktops could then never be recovered safely. `site recover` lets either go on without declaring the other lost.

## Its length

The default has since become [a week](week-long-lease.md). This is how a minute was chosen.

A leader renews a lease when a twelfth has gone, and a neighbour takes 5% off. The wait counts from the last grant. After an election it counts from that, or from the declaration if that came first.

| Length | A cut that pauses nothing | Recovery, after the last contact | |
|---|---|---|---|
| 30 s | 25 s | 32 s | A WAN's fault would pause desktops sooner than a host's reboots them |
| 1 min | 51 s | 63 s | The default. Nobody reads a plan and decides sooner, and a script that follows the runbook waits under a minute for each command |
| 5 min | 4 min 20 s | 5 min 15 s | It outlasts a router's reboot, but a script or a drill stands still for minutes |

These are worked out from the constants. An operator whose links often fail for minutes, and who recovers by hand, should raise `site_lease`.
The ledger records the longest lease that may still run, so nodes that differ, or a change of the setting, cost no safety.

## What else was tried

- **The wait as a part of the name sync** needed no new question, but held up new names for a minute after any loss. A poll of its own holds only recoveries and cutovers in doubt.
- **A lease for each node alone** would have paused a desktop at once if its daemon restarted, or its host failed, during a short cut.
- **Grants by any node** would have made the wait count from the declaration, since a node that is down cannot say when it last granted one.

## Cost

An idle site is no longer silent. In the simulation's sites of three nodes, each node sent and received 79 bytes a second with 10 sites and 164 with 20, without packet headers, and made 100 and 102 callbacks a second.
A desktop counts as having a standby at every site that it was ever copied to, since an eviction is not reported to its site.
