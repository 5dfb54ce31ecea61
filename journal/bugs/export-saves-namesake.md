# An export saved another desktop of the same name

**Found by** a tester of 044f7a6.

**How it showed.** A desktop was erased and made again during a slow export. The file held the new user's disk, and the command exited with 0.

**Cause.** Each try went by the name. So did an admin's `connect`, which took a namesake for a reboot, and went on moving it.

**Fix.** `Client.Again` looks a desktop up again by its ID. An export asks once each stream has begun, and `connect` before each order and after each reboot.

**Rejected.** A revision in the export's request. Nodes of the last release would ignore it.

**Cost.** Two more calls for an export. After a reboot, an admin's first connection waits for the API.

**Test.** `TestAnExportStartsAgainOnlyOnItsOwnDesktop` and a step of `TestUsersAndTheirTokens`.
