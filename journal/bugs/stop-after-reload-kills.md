# After a reload, `systemctl stop` killed the daemon

**Found by** following the manual with the package under systemd 252. No release had it.

**What showed.** A stop took 60 ms and systemd logged that the daemon "remains running after unit stopped". At each reload it had said "Supervising process 566 which is not our child".

**Cause.** `node reload` named the new daemon to systemd while that was still its own child. systemd notes this once, and does not look again when the daemon becomes an orphan and so its child. It does not wait for such a process, but sends SIGTERM and at once SIGKILL.
So after any upgrade of the package, the next stop, restart or shutdown was a crash. The daemon finished no cutover, and the machine did not count as shut down cleanly. The earlier trial had killed a reloaded daemon, and had never stopped one.

| Option | |
|---|---|
| `ExecStop=` with a script that waits for the process | A second way to stop, which only systemd has |
| A third process between the two, which exits at once | The successor must then report its own ID |
| `CLONE_PARENT` | Chosen. The new daemon is systemd's child from its start |

The flag is given only under systemd. A shell or a script that ran the command would otherwise get a child that it never reaps.

**Test.** `TestUnderSystemdTheNewDaemonIsSystemdsChild`. Under the real systemd, I held a reloaded daemon still for 3 s. Before the fix, `stop` and `restart` returned in 60 and 208 ms and logged SIGKILL. After it they waited, and logged none.
A reload with a bad file, two reloads at once, and a restart after a crash work as before.
