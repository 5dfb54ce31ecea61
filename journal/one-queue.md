# One kind of queue

## The problem

Package `pace` said that work is never queued, and had five queues: `Gate`, `Intake`, `Places`, `Window` and `Boots`. `replica.Throttle` and `vfs.Bound` were two more.
They kept their waiters in channels, semaphores and a slice, and only the throttle knew that some work matters more. A running desktop's sync, and a cutover's, waited for one of 64 places behind any reboot, repair or standby.

## The design

`base/queue` has the rule once, as a `Line` with no lock or clock, so that the control loop and its simulation can use it. A `Queue` is a line for goroutines.
A waiter has a class, a size, a context and a longest stay. `Places` is gone. The other six keep their names and their policies, such as when a boot finds the node calm, and no waiters of their own.

| Question | Options | Chosen |
|---|---|---|
| How many classes? | One for each kind of work, or two | Two. Nothing needed to tell a repair from a snapshot |
| Is going first enough? | No: a place comes free only when a slow sync ends | Awaited work also has 16 places of its own |
| How does a system call get its class? | By its size, a context through `vfs`, or by its folder | By its folder, for the length of a commit. A reboot's sync is as small as a cutover's, and a context would change every file's interface |
| Priorities in the kernel (`ioprio_set`)? | They are per thread, and a disk with no scheduler ignores them | Not tried |

A reader that waits for the common places must also take its file's spare one when that comes free. It waits with the context of the call that has the spare, which is how one waiter stands in two lines.

## What it gained

It deleted no lines: the review had hoped for 200, but the policies were most of the code. It does nothing for first boots either, whose writes [wait at the disk and in no queue of the daemon](boots-take-turns.md).
The classes matter only once 64 syncs or 16 writes are under way. `TestAFolderThatIsAwaitedWaitsBehindNoOthersSyncs` shows that they work, and no run has measured them.

**It does not cure [the long freeze on busy cores](bugs/busy-cores-long-freeze.md).** In that test a cutover loses its destination, and each other daemon then waits 150 ms for every wake-up.
Those waits are the kernel's, for the whole daemon, and no order of the daemon's own work shortens them.
