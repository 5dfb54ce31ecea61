# Bringing the page back

## The problem

[The page](users-page.md) was set aside while the core was merged. Its revert compiled within minutes, since sign-on and the page were the only conflicts, but 224 commits had changed the rules under it. So it was run on real processes at once, and each of these was found that way.

| What showed | Cause | Now |
|---|---|---|
| Every call from a browser ended in "unexpected EOF" | The API had begun to drop silent clients, by a type assertion that a connection inside a WebSocket failed | Both kinds of connection share that code |
| No client file had a link | The line that wrote it had moved to the API's client | It is there |
| `connect` for Windows refused every address | Loopback ports had become private, by a means that only Linux has | [connect-needs-linux](bugs/connect-needs-linux.md) |
| A user who was kept out saw green | The desktop's own retransmissions counted as answers | [sending-counts-as-answering](bugs/sending-counts-as-answering.md) |
| Two records of operators' visits | Both trees had built one | Today's stays. Only the word to the user came back |

Sign-on was reverted with the rest, and taken out again in a commit of its own, which a redesign can revert.

## What a token opens

A token names no desktop, so `ListOwnDesktops` asks every site, twice, as lists do. Among ten sites a `connect` with no name was ready in 0.40 to 0.45 s on a crowded machine.

- **In a cutover** neither site may have the desktop as its own. The page drops a token that opens nothing, so a reload at that moment would have signed its user out. An attempt that is arriving now counts.
- **At a lost site** nobody answers for the desktop. Saying "wait" to every token whenever some site has been lost would say it to strangers for ever. So sites also say whether their records of users have the token. A user whose desktop was deleted, in a cluster that has lost some site, still gets that message, which is why it says "if".
- **With a site silent,** `connect` takes the one desktop that it finds, and prints its name. Refusing would lock everybody out at a site that is cut off.

## The faults that a new user had found

| Fault | Mended by | Not chosen |
|---|---|---|
| One person's tick kept the next signed in | The tick holds only for the token that is stored | Dropping the first person's token, which they had asked to keep |
| A hung desktop was green | The host answers a session's packets, twice a second, with the trouble in its ledger. That costs nothing while all is well, and `connect` gets it too | Polling the API from each tab: 12,000 users at 5 s are 2,400 signed calls a second |
| A key was doubled at a move | [key-repeats-at-a-move](bugs/key-repeats-at-a-move.md) | |
| A large copy emptied the laptop's clipboard | Nothing is written. The page also said 100 KB where the limit is 96 | |
| "Reconnecting…" took 5 s | The bar says it after 2 s | |
| Boxes for CJK and emoji | The image has Noto's fonts | |

**Not mended: the return after a minute offline** takes 4 to 9 s. The likely cause is that browsers delay new WebSockets once many have failed, on top of TCP's own waits between SYNs. Making no attempt while `navigator.onLine` is false would spare some of those, but it can be false where a network works, and it is true in a tunnel. It was not built.
A first boot is also still green while the guest prints its kernel's messages, since nothing outside it knows when its desktop is up.

## The trial

`TestAUserWithOnlyALinkTypesThroughMovesAt80ms`, once. Two sites of three nodes were 80 ms apart on 100 Mbit/s. The laptop was 10 and 80 ms from them, with 1% loss and all UDP dropped. The guest was the shipped UEFI image with Xfce, two emulated processors and 1.5 GiB.
All of that and the browser shared four cores, on a machine at a load of 120 to 180. Each browser had a new profile that trusted the lab's authority. xdotool typed about ten keys a second through 20 moves, and then a word while offline for a minute.

| Browser, layout | Characters | Lost, repeated or wrong | Freezes, ms | Back after the outage |
|---|---|---|---|---|
| Chromium, American | 977 | 0 | 415 to 491 | 8.5 s |
| Firefox, German | 919 | 0 | 391 to 478 | 4.5 s |
| Chromium, German | 1,180 | 0 | 414 to 480 | 7.6 s |
| Firefox, American | 875 | 0 | 403 to 472 | 3.8 s |

No move was refused. In a later run of 81, under a load of up to 600, one was, for lack of cores. From an empty folder to Xfce took 5 min 36 s, after 4 minutes to build the image. That was with the lab's cluster and shared layers, and not from the package and the manual, nor with three sites.
The freezes have little slack: 491 ms against 500. In that run the test's click missed the button, and a script beside it clicked lower.

## The tests

The one test that had failed CI twice is now six, of 10 to 30 s each. They share one build of the page, and each step waits for a state. The desktop is pinned, since on loopback noise could make it follow. Fast typing keeps its pace and its exact comparison.
Each passed 30 runs of 30, six at a time at idle priority under a load of 130 to 180. With the four new tests of `connect` they take about three core-minutes.
Firefox, Xfce and Wine stay out of CI, under the tags `desktop` and `wine`.
