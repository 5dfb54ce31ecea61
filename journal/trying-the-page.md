# The users' page, tried from the manual

Nine nodes from the package, each in a network namespace with a host name, shared four cores of a machine whose load was 90 to 240. So the times are upper bounds. The data was on a tmpfs, links had no delay, and the sites shared the image's layer. The browser was headless Chromium, which trusted the certificate's authority.

From `init` to Xfce's start took 7 min 44 s: 28 s for the cluster, 93 s to import the image, and 4 min 46 s for the first boot, under a green status and mostly a black screen. The image had been built before.

| Promise | What was done | Result |
|---|---|---|
| Each key arrives once | 819 characters into Xfce's terminal, through a lost path to the nearest site, a killed gateway, a site cut off from the others, 15 s offline and 12 s of a stopped QEMU | All 92 lines whole |
| The same through moves | 459 characters through a restart of each daemon and six moves, with `move_unverified` | All 52 lines whole and in order. Freezes of 290 to 360 ms |
| Signing out shuts the next person out | Back, in the same tab and in another | [Broken in another tab](bugs/sign-out-misses-a-tab.md), and mended |
| A token that ends opens nothing | Expiry, `user remove` with a namesake after it, and `desktop assign`, with the page open | Held. The screen was gone 0.6 s after the assignment |
| A user sees only their own | Another's name in the address | Held |
| Text stays text | Markup as a link, and as names, which are refused | Held |
| A sleeper wakes when it is opened | A desktop of 2 GiB | In 1.1 s |
| An operator's session is shown | An admin's `connect` | Within a second |
| A cluster may mix with 7abad894 | Four of nine nodes upgraded | `connect` works for all, by TCP too, if it is given the name. The page finds no desktop at an old site, and says that the site cannot be reached. The manual now says so |

## What is slow

- When only the path from the laptop to the desktop's site was lost, the page took 11 s to go through another site, and `connect` about 15 s.
- After 15 s offline, the page took 6.5 s to go on.
- A stopped QEMU stayed green for 8.6 s.

## The tests

Three races were found by reading, and none had been seen. A card could show an older answer after a newer one. A silent desktop's reason was asked for once, so one failed question left "Reconnecting…" for good. And a test read a woken guest's state once, though the guest can answer before its node notes that it runs.
