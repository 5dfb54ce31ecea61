# What the guards on late orders leave

**Open. Found by** a reading of the fixes of release 7.

| How it shows | Cause, where it is known |
|---|---|
| A program's late `CloneSnapshot` that gives a name can [copy a new desktop](late-clone-copies-new-desktop.md) of that name | Only a snapshot's ID, which the command sends, says which was meant |
| `user remove` and `node remove` can exit with 3 after they have changed something | They take several steps, and a later one is refused |
| So can an order whose desktop is deleted just after it succeeded | Not traced |

**Tried.** Nothing yet, and none has a test.
