# Writers that fill the LAN starve some desktops for as long as they write

**Open. Found by** a tester of release 6.

**How it shows.** 45 desktops write hard, on nodes with ports of 1 Gbit/s. In turns, a write would wait 5 s. Some disks stand still for 42 to 93 s while others write on, and a quiet desktop's write waits 3 to 10 s. `status` wrongly says to check the MTU. Nothing reboots.

**Cause.** `Window.Enter` frees a place after 250 ms, acknowledged or not. That admits 64 MiB/s for each of two peers, which is more than the port carries. By reading, the bulk lane then fills and drops appends. Those sessions wait for a repair, while unbroken ones keep the port.

**Tried.** Nothing yet. A write could keep its place while the lane has a backlog, and answers and small writes could go ahead of bursts.

**Test.** `TestWritersAreAdmittedNoFasterThanAPortCarriesThem` shows the backlog that grows, and not the starving that follows.
