# A guest with a firewall was not told that a move had ended its connections

**Found by** the review of cf2d4c0.

**How it showed.** With a stateful firewall, a silent outward connection stayed open in the guest after a move.

**Cause.** The reset was provoked with one bare SYN, which connection tracking drops. The next pause then overwrote the table.

**Fix.** The table also has the numbers of the guest's latest segment on each connection, and the probe is a keep-alive with those. It is repeated each second until the guest speaks, ten times at most, and stays in the table until then. The table is completed after the guest has stopped, so a connection that was made during the pause is in it too.

**Cost.** 8 KiB at the end of the reserve, which the previous release leaves as zeros. A guest with a firewall that arrives from a supervisor of that release is still not told. A map is updated for each outward segment.

**Test.** `TestAMoveResetsASilentConnectionThroughAFirewall`.
