# `--same-user` did not give a removed user their snapshots back

**Found by** a tester of release 6.

**How it showed.** After a mistaken `user remove`, `desktop assign --same-user` succeeded. The user's list of snapshots was empty, and their rollback was refused.

**Cause.** A removal begins a new person of that name, and the flag was taken to mean that one.

**Fix.** If nobody has had the name since, and every site answers, the desktop records how many persons back its user reaches, so the snapshots are theirs at any site. Each of their desktops needs the flag.
The first try used the sites' record of merged users. That stays at one site, and `TestPeopleOfOneNameShareNothingAndLoseNothing` found a restore that went wrong while that site was silent.

**Cost.** One number in a desktop's record, from protocol version 7. The user's old tokens stay revoked.

**Tests.** `TestAUserWhoIsTakenBackKeepsTheirPastUntilTheDesktopIsAnothers` and `TestARemovedUserIsTakenBackOnlyIfNobodyHasHadTheNameSince`.
