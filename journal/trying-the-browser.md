# Trying the browser, sign-in and `connect` as a new user

## The problem

[The page](users-page.md), [the screen](screen.md) and [single sign-on](single-sign-on.md) had been tried only as they were built, and the page only with a bare X session. This trial used the image that the project ships, with Xfce.

## The rig

Three sites of three nodes on 100 Mbit/s links, and a laptop with 1% loss and all UDP dropped, each in a network namespace. The guest had two emulated processors and 1.5 GiB. Chromium and Firefox ran under Openbox with new profiles, and trusted the lab's authority. xdotool typed.
Everything ran at low priority on 32 cores at a load of 40 to 120. For lack of memory, the desktop moved between only two of the sites.

## Typing through moves

Each run had 20 moves, as in `experiments/typing/through-moves.sh`. Then each daemon of the nearest site was killed in turn, and the laptop was offline for 12 s, after which its old TCP connections stayed dead.

| Run | Characters | Result | Freezes over 500 ms | Load |
|---|---|---|---|---|
| Chromium | 841 | None arrived as text: [Alt was stuck](bugs/page-keeps-alt-down.md) | 0 | 115 |
| Chromium, with that fixed | 974 | [14 lost](bugs/cold-guest-drops-keys.md), 1 repeated | 3, up to 538 ms | 76 |
| Firefox, with that fixed too | 911 | Each once | 2, up to 548 ms | 102 |
| Chromium again | 756 | Each once | 0 | 64 |

The long freezes are [the known limit](bugs/slow-warm-up-long-freeze.md) of an emulated guest on crowded cores.

**The repeated key is not fixed.** The guest's kernel saw it once, down for 83 ms, so X made the second. A move followed at once. The likely cause is that X had read the press and not the release, and found its delay of 500 ms over when the guest's clock caught up.
Holding keys back for some time before each pause would make that rarer, but adds that time to every freeze that a typist feels, and no time is enough for a starved X. It was not built.

A wrong guess on the way: when the window manager crashed at the first move, the move was suspected. The guest's log showed it failing on shortcuts three seconds earlier.

## The screen

Bytes that reached the laptop, with all headers, in 10 s of xfce4-terminal at 1920×1078 in Chromium. A faster guest would draw more frames, and only the flood is capped.

| Load | Mbit/s |
|---|---|
| 20 lines a second | 0.47 |
| Two pages a second, by key | 0.63 |
| Ten notches of the wheel a second | 1.20 |
| Text as fast as it comes | 3.16 from its fourth second, and 2.58 and 2.21 from the tenth and twentieth of another run |

**A key's way to the screen** had never been timed. A boot sector that echoes keys ran under three builds at once, on loopback, and a viewer typed 50 keys into each in turn, three times, at a load of 106. These are medians in ms.

| Build | Runs |
|---|---|
| bd0bd81 | 32.0, 32.2, 32.3 |
| With the new encoding | 31.8, 32.6, 32.2 |
| And the [wait for the guest's keyboard](bugs/slow-guest-loses-keys.md) | 32.0, 32.2, 32.2 |

**Sizes.** The guest took six sizes from 880×1269 to 2544×569, and ended right after each of five bursts of six large ones. It works through such a burst one size at a time, which took it up to half a minute.
It refused 2560×1600, set by hand inside it, and kept its picture. With its output turned off by hand, the next change of the window brought the picture back. So a refusal of a size that the page asks for could not be provoked, and nothing handles one.

The clipboard worked both ways, and the pointer was within 3 pixels at three points.

## The rest

| Tried | Result |
|---|---|
| A new certificate, one file at a time; an empty file; CRLF | Taken within 1.2 s once whole, and the old one kept until then. [A byte order mark was refused](bugs/early-certificate-shuts-page.md) |
| WebSockets from five wrong origins; paths out of the folder; the API with no credential | All refused |
| 30 downloads of the client at once from one address | 24, and then 429 |
| Chromium and `connect` through tinyproxy, with no direct way | Both work. [A wrong password was told late](bugs/sign-in-needs-old-proxy.md). It is still tried again for 40 s, which could lock an account |
| Sign-in at `oidc-provider` in Chromium, with a recheck of 30 s | Typing went on 48 s into the provider's outage, through a move. A removed user's keys stopped within 8 s, and the page said why |
| FreeRDP through `--port`, by TCP | The session ended at once, since the image lacked `xauth`. With it, 141 characters arrived once each through three moves |
| Sound and a drive by RDP | **Neither worked.** xrdp opened its sound channel, but Debian 12 packages no module that feeds it. With `fuse3` it mounted its folder for drives, and FreeRDP's drive did not appear in it. FreeRDP warned that the server lacks `RDPDR_USER_LOGGEDON_PDU` |
| `http://` on the page's port | A bare 400, and no redirect. Left as it is |
