# A cutover in doubt pauses its desktop without limit

**Status** a limit. No fix is possible.

**Found by** the review of cf2d4c0. The documents have always said so.

**How it shows.** Two sites lose every path to each other between READY leaving and RELEASE arriving. The desktop stays paused and intact until a path heals, or an operator declares the site lost.

**Why it cannot be fixed.** Take any protocol that never runs a desktop twice or from an old state, and in which a site that is cut off keeps running the desktops that it owns. Take a move of it that arrives.

1. Let run k be that move with the source's site cut off for good once the first k messages between it and any other site have been delivered.
2. In the first run the destination has heard nothing, and never runs the desktop. In the last it does. So for some k it does in run k+1 and not in run k.
3. Message k+1 goes from the source's site to another, since one that comes to that site changes nothing outside it before the cut.
4. The source's site sees the same in both runs. It may not resume in run k+1, so it does not in run k. In run k the desktop runs nowhere until the cut heals.

The proof uses no clock, so clocks do not help. The source has paused by then, since the destination needs its last state.
The model shows the same of this protocol: with "a timeout resumes the source" it finds two owners.

| Way out | Against |
|---|---|
| A third site decides | A site that is cut from all others cannot hear it either. One that can is already served, since RELEASE and NO are relayed |
| The destination runs only under the source's lease until the verdict is in | The source could resume once that lease ended, but without what the desktop had done meanwhile. Or the destination waits for the verdict, and the doubt is there instead |
| The source's copy runs, and is thrown away if the other did | Users would see two desktops, and lose one's writes |

**What narrows it.** The proof leaves one message's flight, which is RELEASE's. The window is a round trip, since a source that has READY cannot know that a cut has begun behind it. A replica that hears RELEASE late polls at once, so the desktop runs soon after a path heals. The stop is listed as a stall, and `status` has an alarm while it lasts.

**Test.** `TestACutoverInDoubtWaitsForAPath` in the simulation.

`TestADesktopRunsThroughACutInItsCutover` asserts the right behaviour, and is expected to fail.
