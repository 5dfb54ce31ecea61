# Plans, lists and errors that mislead

**Open. Found by** testers and readers of releases 6 and 7.

| How it shows | Cause, where it is known |
|---|---|
| A dry run does not say that a move would be unverified | Its estimate has no field for that |
| The plan of `site recover --not-restored` lists a held twin among the desktops that boot | Not traced |
| Three texts on waivers are [loose](../last-reading.md#the-waiver-as-an-operator) | They were written before `--others-wait` |
| A keeper's full disk is reported as a wrong digest | Not traced |
| The API's lists show the firmware that a desktop was made with, and so does `desktop show` if the disk takes over 500 ms | The truth is [in the disk](secure-boot-shown-but-off.md) |
| `status` leaves out the alarms of a node that takes over 400 ms to answer | It [waits no longer](silent-node-looks-empty.md) |
| `image skew` lists each clone as an image that no site has, a long booking is refused with the wrong count, and `desktop assign` calls a sleeper running | Not traced. All were seen with release 6 |
| `node reload` by hand beside the packaged daemon says "permission denied", and does not name `systemctl`. Of two reloads at once, the loser says that the old daemon may have stopped | Not traced |

**Tried.** Nothing yet, and none has a test.
