# An idle node's loss of its WAN raised no alarm for half a minute

**Found by** a tester. A node that hosted nothing and led nothing lost its WAN, and the alarm came after 34 s.

**Cause.** Between sites a node knocked only while it sent something, and once in 30 s for gossip. The alarm follows the detour.

**Fix.** A node that has heard nothing from other sites for 8 s knocks at one of their nodes. It also does so when one seeks it through a neighbour. The alarm then came after 10 s.

**Cost.** Bytes a second for each standby in `TestWaitingStandbysCostTheirLinkLittle`, whose limit is 100. Several clusters shared two cores.

| A node knocks after | Three clusters at once | Six |
|---|---|---|
| Never | | 57 to 87, and once 3,694 |
| 6 s with no answer | 68 to 98 | |
| 8 s with no answer or knock | | 66 to 119, and once 4,387 |
| 8 s with no answer or datagram, which was kept | 60 to 80 | |

**A cut of only the way out** was left open at first, since such a node goes on hearing gossip, and the rules that would find it in 8 s cost too much. A node now also knocks once no knock has been answered for 30 s. The alarm so takes half a minute, where the bug's test asks for 10 s, so the bug stays open. That cut stops no user of an idle node.

Measuring this showed that the limit was already being passed. The window of 17 s held eight standbys' demands three times, beside the leases between sites, which came later than the table above. One packet in three was a demand or its grant, one gossip, and one a lease.

| | Bytes a second for each standby, up to four clusters at once |
|---|---|
| As it was | 90, 95, 102, 104 |
| With the knock | 97, 99, 102 |
| And a waiting flow silent for 12 s, not 8 | 77 to 95, in twelve runs |
| **And for 16 s** | 74 to 86, in nine runs |

The price is that a new scheduler hears of a waiting standby, and an old one forgets a dead one, up to 8 s later.

**Tests.** `TestANodeThatSendsNothingFindsThatItHasLostItsWAN` and `TestANodeThatHasLongHadNoAnswerFindsThatItHasLostItsWayOut`, and for what is open, `TestANodeThatSendsNothingFindsThatItHasLostOnlyItsWayOut`.
