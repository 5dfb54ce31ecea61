# What a viewer's keys and pointer become

**The problem.** With a real viewer, German arrived with letters missing, the pointer was up to 640 pixels off, and a key repeated through an outage. The relay had only been tried with American text.
It was read against RFC 6143 and the sources of QEMU 7.2, TigerVNC 1.12 and noVNC 1.7, and then run with those viewers and noVNC 1.3 under Xvfb, with the guest kernel's input events as the judge.

In the end a Debian 12 guest ran X at 1400 by 1050 with a German layout. TigerVNC typed `Grüße zy-#+äö@/€<é` exactly, and so did symbols through `vnc-de`. Five positions landed within a pixel. Caps Lock held through a move, one tap before an outage of 8 s typed one character, and a change to 64 colours over scrolling noise kept the viewer.

noVNC 1.3 has no ZRLE, and its raw decoder sets the alpha bytes at the start of its queue in place of the rectangle's. That is why it draws garbage. Its input is right.

## Keys

| Option | Verdict |
|---|---|
| Pass positions on | Chosen, for viewers that send them. It needs no table, and any layout works |
| `-k LAYOUT` for each desktop | Rejected. QEMU then ignores positions, even from viewers that have them. It fakes no Shift, needs a reboot, and a setting that the release before refuses |
| A table in the relay, chosen for each connection | Chosen, for the other viewers. The relay fakes Shift and AltGr, as the RFC asks. The layout is in the service's number, since a connection's 64 bytes are full |

The tables were printed with libxkbcommon from Debian 12's XKB data: each key of the four rows, plain, with Shift and with AltGr.

A wrong guess: finding a character at the level that the viewer holds, where it is on two keys. A release that came after the modifier's could then name the other key, and leave the first down.

QEMU keeps Ctrl+Alt+digit for switching its own consoles unless its server is bound to a display. That shows only in its source.

## Lock keys

QEMU's own `lock-key-sync` counts presses, and forgets the count in a move, which is why it was off. But it also reports the keyboard's lights only when that is on, and stays out of the way of a client that asks for them. So it is on, and the relay asks.

The lights alone are not enough. They lag a press, so a letter typed just after Caps Lock would turn it again, and a guest may never set them. Counting alone misses what the guest does itself.
So the state turns with each press, follows a light when that changes and no lock was pressed for 500 ms, and lies in the guest's reserve. A viewer that takes lights is told that state, and only when it changes: noVNC would answer a repeat of a stale one by pressing Caps Lock.

## Held keys

A client speaks once a second when idle, and a viewer's own repeats begin after 500 to 660 ms, so silence alone cannot tell a held key from an outage before the guest has begun to repeat at 500 ms. Releasing at half a second of plain silence would also let go of every key that does not repeat, such as the first of two.
So the desktop sends empty records while something is held, which clients of every release acknowledge. In a simulation with a round trip of 160 ms and 2% loss, a live client was never silent for 310 ms. It costs 20 small packets a second each way, and only while a key is down.

Modifiers and buttons wait 2 s, since releasing one ends a drag or opens a menu. They cannot stay down for ever: the user may come back on another laptop.

## The pointer

A virtio tablet was chosen over a USB one. Debian's cloud kernel has its driver and no USB at all, images need virtio drivers anyway, and it needs no controller. Windows needs `vioinput`. QEMU's relative mode was left out, since neither viewer has it.

## What an upgrade costs

The release before refuses a guest that has a tablet, and hangs up on a viewer that sends positions. The first version left that to the upgrade's notes, but a guest that failed over in an upgrade could then not commute until it ended.
So each new supervisor is told whether an older node still answers, and then withholds both. An earlier guard of this kind went by the version last heard, and so counted lost nodes for ever. This one asks, and counts only answers. It misses an older site that is silent, to which a move is then refused with the reason.
`TestAVirtualMachineGainsNewDevicesOnlyByBootingAfterAnUpgrade` moves one guest and its viewer both ways between the releases.

## What the guest sees of locks and releases

Caps Lock and Num Lock stay in step with the user's, through moves too. A viewer that asks for the lights is told of them, and for any other the guest's locks are turned to suit what it types.

| Event | What the guest sees released |
|---|---|
| A pause, a change of pixel format, or another viewer's coming or leaving | Keys other than modifiers. The viewer's next repeat presses the key again |
| The user has been out of touch for 0.4 s, or the viewer has not asked for the screen for 2 s | The same, so that no key repeats through an outage |
| The user has been out of touch for 2 s | Modifiers too, until the user's next input, and mouse buttons, which ends a drag |

## The limits on input as they stand

One user's paste is never mixed with another's typing, so an outage in the middle of it holds the others up, for five minutes at most.

- Text that pours past is held to 2.5 Mbit/s by skipping frames, except for a second after a key or a click.
- The guest gets at most 100 key events and 200 mouse events a second. Further motion is merged.

The clipboard carries text, up to 100 KiB. What the guest copies goes to every viewer. A viewer without the Extended Clipboard has only Latin-1. Screens range from 640×480 to as many pixels as 1920×1080, and are scaled to any other window. The last viewer to ask decides.

For a viewer that sends only characters, name the guest's layout, as in `--service vnc-de`. Plain `vnc` takes it to be American. A character is typed with a dead key where the layout needs one, and is dropped if the layout cannot make it. With `ru` and `ua`, Latin letters are typed as on an American keyboard.

Caps Lock and Num Lock stay in step with the user's. So that no key repeats through an outage, keys are released at a pause, or once the user has been out of touch for 0.4 s. After 2 s, modifiers and mouse buttons are too.

## The console's and the screen's rules in full

These passages were taken from the manual for release 6.

| Service | What it carries | Limits |
|---|---|---|
| `console` | The serial port's bytes, each once and in order. Input that has reached the desktop goes before any that other connections send later, and so does the rest of a paste that waits in `connect`. One whose client is silent for 20 s while another waits is reset. A new connection first gets the last 64 KiB. A power-off waits up to 5 s for readers to get the rest. | The guest never waits for a reader. The connection is reset if its reader leaves 128 MiB unread in `connect`, or the guest prints 1 MiB more than the network can bring. |
| `vnc` | RFB 3.3 to 3.8, in ZRLE or raw, with QEMU's extensions for keys' positions and lights. After a move the whole screen is sent again. | Text that pours past is held to 2.5 Mbit/s. noVNC 1.3 draws the screen wrongly, by a fault of its own that 1.7 does not have. A viewer without `DesktopSize` is disconnected when the size changes. What a viewer sent before it closed goes before other viewers' later input. A key or a click waits until the guest has read the one before, and motion does not run far ahead. A guest that reads none for over 10 s is taken to ignore that device, and loses what it has no room for. The guest gets at most 100 key events and 200 mouse events a second, and motion beyond that is merged. |

For a viewer that sends only characters, name the guest's layout, as in `--service vnc-de`. Plain `vnc` takes it to be American. A character is typed with a dead key where the layout needs one, and rings the viewer's bell if the layout cannot make it. With `ru` and `ua`, Latin letters are typed as on an American keyboard.

Caps Lock and Num Lock stay in step with the user's, through moves too. A viewer that asks for the lights is told of them, and for any other the guest's locks are turned to suit what it types.

| Event | What the guest sees released |
|---|---|
| A move's pause and about 2 s either side, a change of pixel format, or another viewer's coming or leaving | Keys other than modifiers. The viewer's next repeat presses the key again |
| The user has been out of touch for 0.4 s, or the viewer has not asked for the screen for 2 s | The same, so that no key repeats through an outage |
| The user has been out of touch for 2 s | Modifiers too, until the user's next input, and mouse buttons, which ends a drag |
