# Commands that started together failed to replace their dead sockets

**Found by** a tester. The fix of [hangup-leaves-socket](hangup-leaves-socket.md) was incomplete.

**How it showed.** Of three `connect`s that were started together, each on a dead socket in one folder, about one in 75 exited with "address already in use".

**Cause.** A command locks the folder while it replaces a socket, and gave up if another held the lock.

**Fix.** It tries for the lock for 3 s. Waiting for ever would hang in a folder that another program keeps locked.

**Cost.** None.

**Test.** `TestADeadSocketIsReplacedWhileAnotherInItsFolderIs`.
