# Telling a snapshot from a power cut

A failover should wait for an operator after two disks have gone back, and never after a restart. A snapshot of a whole disk leaves no trace in its files, so only another node can know.

| Option | Cost | Why not |
|---|---|---|
| Wait whenever the old alarm was raised | None while all is well | Two reboots, or a shutdown that takes 20 s, would stop a site's desktops until an operator came |
| Acknowledge on all three replicas | Every write waits for the slowest disk | It does nothing while a node is down, which is when the third lags |
| Tell another site of each write that has two replicas | 20 to 80 ms for each, for as long as a node is down | A site that is cut off would stop at its first fault |
| Tell another site of each desktop's position every second | About 300 records a second for each site | What goes back is a node's disk, so one number for each node will do |
| A logbook for each node | One small sync a second, and one datagram to each node of the site | Kept, as rule D11 |

An entry is the count of ticks of D9, which each daemon begins at the machine's boot clock. A count that went on from the disk's would stay behind after a disk was put back and repaired with no reboot, and accuse it at the next power cut.
A node tells of an entry only once it is synced, and writes two files in turn, so no power cut makes a sound disk look old.

At first every node told two other sites all the time. `TestNodeCostsTheSameInALargerCluster` refused that, since an idle site must cost the others nothing.
Now each message says which of the listener's own entries the sender has synced, and a node turns to other sites only while fewer than two of its own keep up. That is six datagrams a second, and widens the blind spot from one second to three just after a node stops.

A restarted replica asks its listeners before it answers a failover, for up to 2 s if some are silent. The boot waits as long for the last host's lease anyway. After a whole site's restart it may [wait longer](bugs/late-listener-boots-old-disks.md). No write and no freeze waits for a logbook.
