# Trying version 4's features from the manual

A model that wrote none of them used witnesses, rebalancing, bookings, signed calls and the users' own calls on real daemons.
The cluster was made with `init` and `join`, and grew from five sites of three nodes to eight. Each site had a network namespace on one bridge, with no delay, and its data on a tmpfs. Other work kept the load of the 32 cores between 17 and 90.
A power cut was SIGKILL for all of a site's processes, and an emptied `run_dir`, so it lost no unsynced write. A silent site had its packets dropped. Desktops were idle stand-ins of 8 MiB, so the times are those of the control plane alone.

## What was wrong

| Found | Cause | Now |
|---|---|---|
| With a site silent, `booking import` said that its desktops do not exist. `--skip-unknown`, which it advised, dropped their rows with exit code 0 | It shares its inventory with `bulk-create`, which had learned to do without silent sites | Those rows are left for another run, with exit code 4 |
| A move that lacked witnesses ran 90 rounds a second for as long as that lasted, and `move` gave no reason. With a 64 MiB office stand-in its site sent 270 kB/s, against 3 kB/s at rest | Only the attempt was refused, and the sender tried again at once | It is held as for a pause: 13 kB/s, one run each. The cost is that a long first copy may also stop until the witnesses answer |
| `site rebalance` exited with 0 and no remark at 0, 25 and 0 desktops, after the leader was killed in the middle | No desktop that lacks a replica is shifted, and with three nodes that is all of them | It says why, and exits with 1. So it does after a pause |
| A user restarted a desktop 40 times in a row. Each is one of the 30,000 events that a site keeps | Restarts had no allowance, and the ledger did not check the token | 12, and then one every two minutes |

Each has a test that failed before its fix.

## What stays

**A site that is added or declared lost while another is off leaves that one waiting for every site.** Cut off s5 of five, switch s2 off, add s6, and start s2: its desktops run, none leaves, and one of its users was kept out. `site recover --not-restored` ends such a wait, as the alarm says.
That is [by design](witnesses.md#not-covered), since a restored ledger could otherwise ask witnesses that have been replaced. The manual did not say so, and now does. Asking enough of both sets might do, but the model has no change of witnesses yet.

**Listings take 4 s if a site's daemons are paused,** since its kernels still take connections.

## What held

| Tried | Result |
|---|---|
| A power cut with one of five sites silent, three times | Desktops ran 2.8 to 3.2 s after the daemons' start, and the first had moved out after 3.2 to 3.7 s |
| The same with two of eight silent, with one paused, and with a second cut 2.5 s after the start | Moved out after 3.3 to 3.4 s |
| Two of five silent, and two cuts | Held, as documented. Moves ended 1.9 s after one came back |
| A desktop on its way to the silent site; going on without witnesses | As documented |
| Creating a silent site's 60 names again at a new site that had just had a power cut | All refused |
| `status`, `desktop list` and `rush report` with one or two sites silent | 0.73 to 0.84 s |
| `bulk-create` and `token bulk-issue` with a site silent | The other rows were done. `bulk-create` took 31 s to give up on three |
| Rebalancing by itself | From 8, 7 and 0 to 5 each, 204 s after `undrain` |
| About 100 operators' commands through a node of another site, with losses, recoveries, removals and expulsions | No signature failed to cover a request. `sso set` was tried only as far as the signer's call to the provider |
| `site uplink` and `rush forecast --patch`, with good and bad values | Right, or refused with the cause |
| 57 forms of a file of bookings | 36 gave the expected result and 21 were refused, among them a spreadsheet's serial dates. None was misread |
| Moving ahead | Booked desktops went. One that was pinned, one in use and one booked at home stayed |
| A user's token on another's desktop, on one that an operator had stopped, and after `assign` | Refused. These were calls of the API, and no browser was used |

The tests' two exemptions are right. `ListOwnDesktops` takes no name and answers only with what the token opens, besides the sites' names. `RestartDesktop` is checked like any call that names a desktop.
The test of all procedures would have passed with the true token refused too, and now requires its list.
