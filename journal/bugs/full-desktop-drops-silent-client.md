# A full desktop dropped a client that had been silent for 5 s

**Found by** the review of cf2d4c0.

**How it showed.** A desktop has all the clients or connections that it can take, and another comes. A client that had been out of touch for 5 s then lost its connections, where five minutes are promised.

**Cause.** The desktop cannot tell a client that sleeps from one that has crashed, and its places are a fixed part of its memory.

**Fix.** The desktop refuses the newcomer, unless a silent client has nothing to lose. That alone would shut a user out after a crash, so the client's machine, which can tell, says who is dead. Each `connect` keeps its session's name in a file that it locks. A later one sends the farewell for each file that is unlocked, as it starts and whenever it is refused. Desktops of the release before take that farewell too.

**Cost.** If a machine dies while its clients fill a desktop, another machine is refused for up to five minutes. A guest keeps the old rule until it next moves or boots.

**Test.** `TestASilentClientKeepsItsConnectionsInAFullDesktop` and `TestASilentClientWithNoConnectionMakesWayUnnoticed`. `TestDeadClientsMakeWay`, `TestADeadClientsConnectionsMakeWay` and the step "of a dead client make way" on real nodes held the desktop to the old rule, and now have the farewell come from the next client.

**What is left.** That refusal, which `TestTheClientsOfADeadMachineKeepNobodyOut` shows. Only the user knows that the other machine is dead and not asleep, and no command lets them say so.
Evicting a client after a shorter silence would pass that test, but would bring back the first bug for a laptop that sleeps. So the fix is such a command, which has not been built.
