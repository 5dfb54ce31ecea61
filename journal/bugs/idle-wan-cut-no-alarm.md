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

**Still open.** An idle node that loses only its way out goes on hearing gossip. Its alarm waits until it has something to send, or either end knocks for gossip. The two rules that were not kept would find that cut, but came too near the limit or passed it. A smaller knock might pay for them.

So might gossip that asks for an answer, in place of a knock. Neither has been built: both change the datagrams, and must still work with the release before.

**Tests.** `TestANodeThatSendsNothingFindsThatItHasLostItsWAN`, and for what is open, `TestANodeThatSendsNothingFindsThatItHasLostOnlyItsWayOut`.
