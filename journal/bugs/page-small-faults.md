# Nine faults of the users' page

**Found by** a tester of release 6, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a German layout, "Café, Café" came out as "Café, Cafe" | Chromium on Linux sends no keyup for a dead key | The page releases it at once | `TestThePageSizesTheScreenAndSharesTheClipboard` |
| Typing was lost after a click on the toolbar | It kept the keyboard until its action had ended, and after its menu had closed | The screen takes the keyboard back first | The same |
| A desktop slept 20 minutes late after its user had left | A WebSocket was closed before its last datagram, the farewell, was written. So was `connect`'s without UDP | Closing waits up to 100 ms for that | The same, and `TestADatagramThatIsWrittenJustBeforeCloseArrives` |
| A desktop that had rebooted unseen was "as you left it" | Only an open page heard of a reboot | The list gives the last one that a fault caused, for 30 days | `TestThePageSaysWhyADesktopIsStillAndRestartsIt` |
| A crashed guest had a green dot | Only traffic to a port made the node ask whether it lived | Keys that go unread do too. It is reported if its network stays silent for 30 s as well | The last part of the test in lan/knock_test.go |
| No warning came before a token ended | The event was not in the page's list | It is shown above the screen | `TestThePageSendsNoOrderThatWasCancelledWhileItWaited` |
| A booking was not made | Choosing a day reset the place | A place that has been chosen stays | The same |
| Typing was dropped in silence after five minutes offline | The error was discarded | The page says so, and again once it is back | None, since it takes five minutes |
| A sleeper that was being opened "wakes when you open it" | The list's words were used | It is called waking | None |

**Cost.** None was measured. A guest that has never used its network is still not reported when it crashes.
