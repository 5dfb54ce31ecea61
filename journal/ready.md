# What `desktop ready` may believe

## The problem

`desktop ready` said yes for a standby whose files had been deleted, and went on saying so. The sender stamped "compared" each time that it compared
the desktop with its own mirror of the standby, and it reconnected only when the desktop had changed. The site's half of the answer came from its ledger,
which names a keeper and knows nothing of files. Neither half looked at pauses or room.

## Options

| | Cost of a call | What it gets wrong |
|---|---|---|
| The sender stamps only on the keeper's answer, and asks once a minute | Nothing | Up to a minute of "yes" after a loss, and 15 minutes while copying ahead is off or the link is full |
| A dry run's comparison at each call | A descent of the keeper's tree: 512 bytes for each branch that differs, up to 64 MiB for 8 GiB, outside the schedule. The console asks every 2 s | Nothing |
| The keeper says how many pages it holds | One call | A disk that has gone back to an older state |
| The keeper says since when its copy has been unbroken | One call | Says no after every restart, though nothing was lost |
| The keeper gives its two roots, and the host's figure counts only if it was measured against them | One call, 64 bytes | Nothing that was found |

The last was built, and the first beside it, since a lost standby must also be sent again. The others were ruled out on paper.

Roots alone would make a standby unready during each refresh, and a busy desktop is refreshed every few seconds. So the keeper also says whether a session has
applied a step. By then the sender has learnt the keeper's tree and measured again. A session that has only been welcomed does not count: its sender may still believe the old mirror.

Room is the ledger's rehearsal of the move, for one desktop at a time. Adding up all the standbys would call every site full that is full at night and empties in the morning.

## What the new test found

It failed once in its first two runs, with a standby that never became ready. A pause had cut a session short. The mirror counts a page as the receiver's once it is sent,
so the sender believed that nothing was left, and an idle desktop gave it no reason to connect again. That standby was incomplete for good, and had been reported as ready.
A session that does not end with the keeper's farewell is now followed by another at once.

With the files of all three nodes deleted, the answer was "not compared lately" 4 s after their restart, and yes, with the memory sent again, a minute later.
