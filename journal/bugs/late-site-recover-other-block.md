# A late `site recover` gave up a block that its operator never saw

**Found by** the review of cf2d4c0.

**How it showed.** A confirmed call was held up in the network. When it arrived, another desktop's block was rotten, with a good copy on a node that was restarting. That block was given up.

**Cause.** The request held only `confirm`, and acted on whatever was stuck when it arrived.

**Fix.** A plan lists its risks: nodes, disks, blocks and desktops' writes. The request carries a revision that stands for one plan, for a minute, and is refused if the present plan has a risk that that one lacked. A node also remembers the last plan that it showed each operator, and holds their `--yes` to it. A hash of the plan was rejected, since any harmless change would have refused the order.

**Cost.** The memory of what was shown is one daemon's. A `--yes` through another node, or after a restart, is bound only to the plan of its own moment.

**Test.** `TestALateSiteRecoverGivesUpNoOtherBlock` and `TestYesAcceptsNoMoreThanThePlanThatWasRead`.
