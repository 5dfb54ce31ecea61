# A screen that is good to work in

## The problem

A trial as a new user found that scrolling text at 1080p took 11.2 Mbit/s, so that nine such users would fill an uplink. There was no clipboard, and the screen ignored the window.

## Scrolling

QEMU sees only video memory, so it reports a scrolled window as all new. I recorded what it sent for 10 s of each of four loads in a Debian guest at 1920×1080: xfce4-terminal, whose text is smoothed, and xterm, each printing up to 20 lines a second ("steady") or as fast as it could ("flood").
`BenchmarkRecordings` in `guest/qemu/vnc` replays such files. In Mbit/s:

| | Smoothed, steady | xterm, steady | Smoothed, flood | xterm, flood |
|---|---|---|---|---|
| Before: each 64×32 tile raw or solid, and deflated | 25.2 | 18.3 | 12.8 | 12.7 |
| Copies for scrolling, only what differs, and neighbours in one rectangle | 0.78 | 0.26 | 11.65 | 7.27 |
| And a bit a pixel for tiles of two colours | 0.78 | 0.12 | 11.64 | 3.00 |
| **And runs** | **0.49** | **0.11** | **6.58** | **2.61** |
| Runs without the two colours, deflate at 7 | 0.48 | 0.15 | 6.45 | 3.94 |
| All three, deflate at 8 | 0.44 | 0.10 | 5.91 | 2.48 |
| All three, deflate at 9 | 0.44 | 0.10 | 5.81 | 2.42 |

Level 9 took up to 2.4 times as long, so the default stayed. A steady frame now takes 7 to 20 ms to encode, and took 28 to 42.

No encoding brought the smoothed flood to 3 Mbit/s, since every frame is a new page. Nobody reads it either, so text is paced to 2.5 Mbit/s by skipping frames. That is a cap and not a saving.
It spares video, which a plain cap would turn into slides even on a LAN, and it is lifted for a second by each key or click, so that Ctrl+C shows at once.

On made-up recordings, three runs of each version in turn at a load of 40 to 60, a key's update took 0.09, 0.24 and 0.18 ms before, and 0.08, 0.27 and 0.12 ms after. Noise cost the same bytes. A key's whole way to the screen was not timed.

**The cost** is two copies of the screen for each viewer, 16 MB at 1080p. So a desktop sends pictures to twelve viewers at most. Sideways scrolling and dragged windows are not found.

## The clipboard and the size

| Option | Why not, or why |
|---|---|
| Type the pasted text as keys | One way only, slow, and wrong under another layout. Not built |
| QEMU's own `qemu-vdagent` | Its state does not migrate in 7.2. Not tried |
| virtio-gpu, for the size | A screen cannot be added once an arriving guest's memory has told its model, as other devices are. Not tried |
| **SPICE's agent, with the supervisor as its peer** | One package in the guest gives both, on the standard VGA. The state lies in the reserve, and moves |

The reserve had room for five buffers of about 100 KiB, which is where the clipboard's limit comes from. About 95 KiB of it is left.

A key reaches the guest by a shorter way than a new clipboard does, so Ctrl+V could paste the text before. The protocol acknowledges no grab. But it answers every request, in order, so a request follows each grab, and keys wait for its refusal.

### Two wrong guesses about large screens

1. That a screen may fill the 16 MiB of video memory. Asking for 2560×1600 failed with ENOMEM, since Linux holds the old screen and the new at once. Worse, the guest was left with no picture, and its agent failed every later size until X was restarted. A large screen is now reached in two steps that each shrink one side, at which the agent frees the old one first.
2. That this was all. 2560×1600 then failed with EINVAL: the driver seems to take no mode over half of the memory. With the limit at the pixels of 1920×1080, ten changes in a row worked, from 640×1214 to 2560×810, in 2 to 6 s each under emulation.

Whether the two steps are still needed under that limit was not tried. They stay because a screen in the middle of the memory leaves no room for a large one on either side.
Both faults were found only by trying a large window with the real agent, which no test in CI runs.
