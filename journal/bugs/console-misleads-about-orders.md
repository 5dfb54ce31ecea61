# The console misled about moves, drains and forecasts

**Found by** a tester, who used it in Chromium on nine nodes.

| How it showed | Cause | Fix |
|---|---|---|
| "Asked ann to move", of a move that another had overtaken while its dialog was open | The call succeeds, with a move that is already superseded. Its reason called the other order the later one | The dialog shows a refusal. The reason no longer says which was given first |
| The Move dialog hid a move in flight, and said that a stopped desktop keeps running | It knew only the desktop's name and place | It reads the desktop |
| A forecast showed the old rate for five minutes, and 100% into a drained site | Only a site's silence played it again, and the simulator knows no drains | Orders about uplinks, drains and pauses play it again. It shows its age, and it and `rush forecast` name closed sites |
| "Late 1" beside "No link was used" for a site that is down | The late moves were shown only with links, which come from that site | They are shown apart, and the page says why it has no links |
| A drain said "draining" once done, warned of the quorum afterwards, and counted 4 where the table had 3 | The badge went by the order, the warning came with the drain, and only a drain counts deleted desktops | The badge goes by the drain, the dialog warns, and deleted desktops are counted apart |
| "Show more" jumped to the top | The list was empty while the longer one was on its way | The shorter one stays |

Also: Rush gives the rate that a link needed, 100 s is "1 min 40 s", a site with no quorum does not count as answering, and the tabs fit a phone.

The link's measured capacity was not used as the sign of a new rate. It may change by itself, and each forecast takes seconds of the operator's machine.

**Test.** `TestTheConsoleSaysWhatAnOrderDoes`, `TestTheConsoleTellsOneStoryOfASiteThatIsDown`, `TestTheConsoleKeepsItsPlaceInTheHistory` and `TestTheConsoleFitsAPhone`.
