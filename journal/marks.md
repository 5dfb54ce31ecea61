# Noticing a copy that has gone back

A daemon's restart must reboot nobody, so the next daemon trusts its files. The witness showed only that the folder was the same one, and not that its content was.

| Option | Why not, or why |
|---|---|
| Take a new incarnation at every start | Every upgrade would reboot every desktop |
| Distrust the host whenever a peer is ahead | Peers are often ahead after a crash, by writes that were never acknowledged |
| Copy back from a peer that is ahead | It would keep memory, but needs a second direction of copying for a rare slip |
| Have peers remember what the host had acknowledged | They hear of the last write only with the next, or with a message more for each write |
| **Marks in `run_dir`** | Chosen. They are exact, need no sync, and die with the machine, as the need for them does |

A replica's mark has what it holds, and also the last write that it sent. A peer with a later write of this node's then proves that the mark has gone back too, and one with an earlier write proves nothing. That covers `run_dir` restored along with `data_dir`.
For the ledger, the same proof is a heartbeat that commits more than the log has.

Only the part that went back pays. An old ledger takes a census and reboots nobody, and an old replica is unlisted but kept, so a site whose folders were all put back still has its disks.

A peer may be silent, so a mark also has an imprint: the inode and time of birth of its own file, and the date of the write. A restore makes another file, or gives this one a later time of change, and no program can set either.
That proves only that the file was touched, as `chown -R` does too. So such a mark reboots nobody, and its node hears from all the others instead.

**Cost.** One write of 76 bytes to a file in memory for each sync at each replica, and one more for each write at the host. One more open file for each replica. A restarted host asks its peers before it writes, which takes a round trip, or 1 s if one is silent.

**What is left.** A node that is a virtual machine can be put back with its memory, kernel and all. Nothing on it can show that, so only [the others](bugs/put-back-with-memory.md) can.
