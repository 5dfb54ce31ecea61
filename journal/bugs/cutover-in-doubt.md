# A cutover in doubt pauses its desktop without limit

**Status** open. No fix is possible.

**Found by** the review of cf2d4c0. The documents have always said so.

**How it shows.** Two sites lose every path to each other between READY leaving and RELEASE arriving. The desktop stays paused and intact until a path heals, or an operator declares the site lost.

**Why it cannot be fixed.** Some message is the last that the destination needs before it runs the desktop. A source that is cut off just after sending it sees the same whether it arrived or not.
If the source resumes on a timeout, the desktop runs twice when it did arrive. If the destination needs one more answer, that answer is the last message, and the doubt is the same.
The model shows the first: with "a timeout resumes the source" it finds two owners.

| Way out | Against |
|---|---|
| A third site decides | A site that is cut from all others cannot hear it either. One that can is already served, since RELEASE and NO are relayed |
| The destination runs only under the source's lease until the verdict is in | The source could resume once that lease ended, but without what the desktop had done meanwhile. Or the destination waits for the verdict, and the doubt is there instead |
| The source's copy runs, and is thrown away if the other did | Users would see two desktops, and lose one's writes |

**What narrows it.** The window is one round trip of each move. A replica that hears RELEASE late polls at once, so the desktop runs soon after a path heals. The stop is listed as a stall, and `status` has an alarm while it lasts.

**Test.** `TestOpenACutoverInDoubtKeepsTheFreezeShort` in the simulation, which is expected to fail.
