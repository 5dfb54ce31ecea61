# The input of a client that has left can outlive its token

**Found by** reading, while fixing [revoked-user-types-on](revoked-user-types-on.md).

**Status** open.

**How it shows.** A viewer sends thousands of keys and leaves. While the guest is still taking them, the desktop moves or its host's daemon restarts, and then the token is revoked. The rest of the keys are still typed.

**Cause.** Only the host's daemon knows which token a session came by, and it learns that from the session's packets. A client that has left sends no more.

**What is left to try.** The desktop could keep each session's token, and tell a new host of it. That changes the memory that supervisors hand over, and what they say to their daemons. It has not been tried.

**Test.** `TestANewHostDismissesASessionWhoseClientHasLeft`.
