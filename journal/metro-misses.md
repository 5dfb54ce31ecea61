# The metro's two misses

[The one run of metro-month.toml](month-simulator.md#the-whole-metro) had 487 trips whose desktop never came, and three moves away from a connected user. Its report was not kept.
I began it again, and stopped at 29% after half an hour on two busy cores. So **all that follows is from smaller calendars,** and the 487 and the three were not traced one by one.

## Desktops that never came

`experiments/calendars/metro-eighth.toml` has an eighth of the commuters, and the same cut of three days, of a suburb three quarters the size.

| Seed | Never came | Whose whole stay was inside the cut | The least that is possible | On time, % |
|---|---|---|---|---|
| 9301 | 313 | 304 | 264 | 97.74 |
| 9302, in steps of 10 s | 340 | 324 | 285 | 97.58 |
| 9501, with the final policy | 301 | 297 | 254 | 97.71 |

People go on commuting through the cut, and a desktop cannot. It is on one side for all three days, so each stay of its user's on the other side is a trip whose desktop never came.
The bound gives each desktop the better side, with foresight. **So the goal of none is out of any policy's reach,** and nodes would do the same: a second copy that ran on the other side would break the first promise.

The few others that I read had come home during the cut. Once it ended at three in the morning, their desktops waited for the link until they had left for work again.

## Moves away from a connected user

None of those three runs had one. I found two ways to count one that is not there, and none in which a desktop left a user who could be heard.

- **A user sits down behind a cut.** Their desktop is outside it, and moves from one office to another for the next day. The score took the user for connected, though they could reach nothing. That happened twice in a calendar of 400 people with second offices and such a cut, so I take it for the metro's cause. Nodes would make the same move, and it harms nobody. The score now leaves out a user who sat down during a cut that still lasts, unless the desktop left their own site. **That changes the measure, and not the product.**
- **A stepped run heard of a user up to a step late.** That had been the first guess. It showed in none of my runs, even with steps of 10 s, but nothing ruled it out. [A patch](../experiments/variants/exact-steps.patch) lets users act at their exact times, and the run of seed 9501 had it.

The second change made a test fail, which held the bytes on a full link in steps to within 1% of an exact run. They were 1.003% more. Steps of 1.4 and 1.6 s had carried 1.01 and 0.98% more before the change, so steps do flatter a link by about 1%, and the default had passed by chance.
I did not find why. The patch widens that limit to 1.5%, and mends nothing that was seen, so it was taken out again and the limit stands.
