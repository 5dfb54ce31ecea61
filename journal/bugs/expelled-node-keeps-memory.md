# An expelled node kept a paused process, with its user's memory

**Found by** chance, after `roster expel` just after a move.

**Cause.** The agent ended the processes that it ran. It left those that were retiring, awaited their audit, were being loaded or did not answer, since the next daemon clears those up. An expelled node has none.

**Fix.** A daemon that ends because its node is removed or lost kills whatever has a folder under its `run_dir`, by process ID, so that no list of kinds can be incomplete. It does so too when it refuses to start for that reason, and only if the folder is marked as its own.

**Test.** `TestAnExpelledNodeKeepsNoProcessOfADesktopThatHasLeft`.
