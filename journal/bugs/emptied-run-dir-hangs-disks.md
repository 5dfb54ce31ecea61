# Desktops hung on their disks after run_dir was emptied

**Found by** the review of cf2d4c0.

**How it showed.** A move to such a node arrived, and the desktop never reached its disk. Nothing raised an alarm.

**Cause.** The guests' sockets were made once.

**Fix.** The daemon looks at each socket's path ten times a second, and listens again if it is gone.

**Cost.** Twenty calls of `lstat` a second.

**Test.** `TestAKeptSocketComesBackWhenItsFolderIsRemoved`.
