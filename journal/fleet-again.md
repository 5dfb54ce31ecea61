# A hundred sites again, with a disk for each

## The question for separate machines

[The last run at this size](fleet.md) was of code that was then set aside, and had 1,278 waits and freezes over 500 ms. Up to eight sites shared a disk in it, and it kept no timings, so 93 of them were never explained.
Since then boots take turns, pacing has one queue, and a list takes one round. One machine of 32 cores holds a third of the fleet at most, and all its sites share one disk.

So: if each site has a disk and cores of its own, does scenarios/fleet.toml pass with no violation? Do 99.9% of its 8,000 moves arrive with a p99 under 5 s, do the cut-off site's users work on, and do an operator's lists of 50,000 desktops answer within a second?

The smallest cluster that tells the product's waits from the neighbours' has one machine of two cores for each ordinary site, and four cores for each of the next busiest. The two sites that lose nodes need a machine for each node. With the lab's and the operator's, that is 108 machines and 251 cores.
The seeds are 66101, 66102 and 66103, in that order, and the node that dies is office-1/2. The simulation has seed 66001.

The second run asks whether a poll for users ends the stalls that the first had while its users got their tokens, and how much of the rest was those machines' hosts. It has the same layout.

The third asks whether the waits beside mass reboots, and the slow moves, remain on machines that have cores to spare. The two sites that lose nodes get eight cores a node, and the other offices six a site, which makes 312 cores.
Before it starts, every machine burns its cores for 15 s, and those whose host takes over a quarter are replaced, once.
The simulation of 200 sites outgrew 12 GB on the shared machine after 40 minutes, so it gets a machine of its own beside that run.

The third was spoiled by starved machines, and only the first was valid, so the code that ships has had no valid run. The fourth and last has seed 66104, and asks the third's question again with four cores for each ordinary site. That makes 486 cores.
