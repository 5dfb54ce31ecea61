# A desktop whose process had hung was shown as running

**Found by** a tester, who stopped a stand-in with SIGSTOP and watched the console for 100 s.

**How it showed.** A green "running", with no alarm and no event. Where a desktop was `held`, as when its host was down, nothing said why.

**Cause.** "Running" meant that the daemon had told the process that it might run. Nothing asked whether it did.

**Fix.** A guest stamps its control page at each turn of its loop, and may leave a reason there. Its host puts a silence of 5 s, or such a reason, into the desktop's holdup once it has lasted 2 s.
From the ledger it reaches every view. The API has one field, `trouble`, for every cause of `held`.

| Option | Why not |
|---|---|
| Ping each guest | It wakes every guest and the daemon once more each time. A stamp is one store in a turn that happens anyway. |
| Read the process's state in /proc | It sees SIGSTOP, but no deadlock, and nothing of stand-ins that share a process. |
| Keep it out of the ledger, and ask the host | Lists and alarms are answered by any node, and the event would be lost. |
| Reboot a desktop that hangs | That loses its memory for certain, and a stopped process may go on. |

**Missed at first.** A restart of the host's daemon ended the alarm, since the new one cannot adopt a hung process, and `desktop show` said that there was none. A tester who combined the two faults found that.
A desktop that waits for such a process now has that as its trouble, which `TestAGuestThatIsSlowToAnswerANewDaemonIsWaitedFor` checks.

**Cost.** The host reads each guest's page a few times a second. A stand-in that waits for its disk at boot wakes every 2 s.

**Test.** `TestAGuestThatDoesNotRunIsToldOfAndLeftAlone` in the simulation, `TestAGuestThatMayRunAndDoesNotSaysWhy`, and `TestTheConsoleSaysWhyADesktopDoesNotRun` in Chromium.
