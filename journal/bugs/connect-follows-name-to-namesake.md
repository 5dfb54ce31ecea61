# An admin's `connect` followed a name to another user's desktop

**Found by** a tester of the clients.

**How it showed.** A desktop was erased and made again for another user. `connect` said that it had rebooted, and a request that was waiting ran in the new one.

**Cause.** A session goes by the name, and an admin's token opens any desktop.

**Fix.** After each reboot, `connect` compares the desktop's ID, and ends if that has changed. An admin's connection carries nothing until then. So it needs nothing of the nodes.

**Cost.** After a reboot, an admin's first connection waits for the API, and fails if that does.

**Test.** A step of `TestUsersAndTheirTokens`.
