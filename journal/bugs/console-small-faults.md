# Faults of the operators' console

**Open. Found by** a tester of release 6, in Chromium.

| How it shows | Cause, where it is known |
|---|---|
| Cancelling a drain's move says that the desktop will stay, and the drain moves it elsewhere in the same second | The text does not look at the drain |
| After a drain or a helpdesk's move, "Its user's week" shows daily trips for a user who has never connected. Whether the desktop then moves ahead on them is not known | Not traced |
| A frozen desktop's page gives shell commands, and not the Restart button. Its Sleep ends after 30 s with "context deadline exceeded" | Not traced |
| The page of a desktop at a dead site has no next step. If it was open already, it still offers snapshots and rollbacks | Not traced |
| Two undos of one minute cannot be told apart, so the wrong one is easily chosen | Their times are shown to the minute |
| Notices show raw errors of the network, and a second tab is signed out with no reason | Not traced |

**Tried.** Nothing yet, and none has a test.
