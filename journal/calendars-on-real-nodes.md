# Playing a calendar on real nodes

## The problem

The lab played phases: a clock that restarts, faults one at a time with a wait for repair between them, and a move that is cancelled at its deadline. A month has none of those.
The simulator and the lab must also mean the same month by one seed, or a gap between them says nothing. So both play the timeline that `lab/calendar` draws, and both are scored by its one function.

## Choices

| Matter | Chosen | Turned down |
|---|---|---|
| Who takes the steps | A goroutine for each person, and for each event | One loop over the timeline: a slow create or sign-in would delay everybody's requests |
| Who is connected | Everybody, with a real session, since moving ahead must see it. Only the sample of 64 types | Connecting only the sample, as phases do |
| The first standbys | Repeated passing hints, until each standby lacks only the hot set | Moving there and back, which leaves two trips that the policy would learn from. An announced hint, which lasts a day and outranks the sheet |
| The sheet's times | Nodes count scaled days from 1970, so the lab picks its start first and translates | Waiting for a scaled midnight, up to 11 minutes at 128 times |
| A patch's places | Appended to the overlay, from a random block of the patch on | Drawing runs of 64 KiB to 4 MiB: the stand-in's layout is scattered in extents of 1 MiB anyway, and every written block must stay below its reserved mark to be read back after a reboot |
| A patch's reboot | Stop and start. The checker excuses a reboot only if it both begins and ends inside the order | A fault on the host node, which would also excuse its other desktops |
| Events that overlap on a node | The gravest holds | Queueing them, which would spare a node with a slow disk its site's power cut |

## What it does not do

A request goes straight to the desktop's site, even if the user's site is cut from it. The move cannot begin either way, but it is queued a little earlier than a real user's would be.
The lab gives nodes one rate for a link, the uplink's, since they have no setting for the other.
