# A desktop's next user read the last one's password

**Found by** a tester of release 6.

**How it showed.** After `desktop assign`, or `snapshot clone --user`, the new user's guest had a cloud-init drive with the former user's SSH key and user data. Nothing could replace them.

**Cause.** Both are in `Spec.Args`, beside the number of processors, and everything that passed the machine on passed them on too.

**Fix.** One rule in the ledger, which runs after every edit, drops them once the desktop's user is not their owner. Clones and copies ask the same question. `desktop set` takes new ones, which name their owner and change the instance's ID, or cloud-init would ignore them.

Classing the rest of a desktop's record showed that the commute, which tells where the last user lived, stayed too. It now goes with the bookings. The list of the last moves stays, as the machine's.

Two other ways were turned down. To drop them in `SetUser` misses four other paths that change a user, and a standby's older spec brings them back at a recovery. To leave them out at each boot misses moves, since the destination makes its process before it learns whose the desktop is.

**Cost.** Keys and user data that an operator gave every desktop go too, since nothing tells them from a user's. With `--keep-memory` the running guest keeps its drive until it is stopped or moves. A desktop with replaced keys cannot run at a node of release 6.

**Tests.** `TestEverySettingOfADesktopIsTheMachinesOrThePersons` fails on a setting that has no class. The rest are in the two files named personal_test.go.
