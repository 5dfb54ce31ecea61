# Connections to a suspended guest hung, with no word

**Found by** a tester, with `systemctl suspend`.

**Cause.** Linux suspends to idle on a board with no S3, and packets do not wake it. QEMU's state is still `running`, so nothing outside can see the sleep itself.

**Fix.** When the guest sends nothing after a client's packet, the router asks for its address by ARP, which no firewall drops. After a second more of silence the supervisor taps the keyboard's wake key, each second for 30 s. Then a guest that had used its network is reported as the desktop's trouble. `connect` says after 10 s that the guest's network does not answer, which also covers a firewall and a slow boot.

Shift was not used, since five presses of it open a dialog in Windows and it would lift a viewer's Shift. The power button would shut down a guest that was only slow.

**What failed.** At first every SYN counted. A connection that had been tried during the boot, and given up, was still being repeated 15 s later, and woke the guest for nobody. A repeat now counts only within 4 s of its first try.
And at first only SYNs and data counted. Repeating the test showed a hang in 4 runs of 5: a guest that fell asleep after acknowledging a request was sent nothing but keep-alives. So every packet counts, at the cost of one ARP exchange after each burst, and a guest cannot stay asleep while a user holds a connection.

**Test.** `TestAUsersConnectionWakesAGuestThatHasSuspendedItself`, `TestAGuestIgnoresAClientOnlyUntilItSendsAnything` and `TestAUserIsToldOnceOfAGuestThatAnswersNoConnection`.
