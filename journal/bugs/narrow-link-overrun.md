# Moves overrun a narrow uplink

**Open. Found by** a tester of release 6.

**How it shows.** Fourteen connected users move over 9 Mbit/s. The link is offered 130% of its rate, and drops up to a third of users' packets. Waits reach 658 ms, and under more load 5 of 40 moves never came.

**Cause.** Sprints ignore their grants, and control messages and retransmissions have none. `heeds` in policy/capacity.go ignores the queue while every flow is under 4 Mbit/s.

**Tried.** The tester had `heeds` count the queue, and paced sprints on a narrow link. Users' round trips at p99 fell from 584 to 163 ms, the median move from 6.4 to 2.5 s, and all moves came. What that costs on other links has not been measured, so it is not merged.

**Test.** `TestAQueueThatEverySlowFlowSeesLowersTheRateOfAFullLink` shows the part in `heeds`, and stops showing it with the tester's change.
