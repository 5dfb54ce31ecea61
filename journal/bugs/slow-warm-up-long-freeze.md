# An emulated guest that is slow to get going has a freeze of over 500 ms

**Status** open.

**Found by** a tester, once [the reported freeze](vm-freeze-too-short.md) included that time.

**How it shows.** In an audit on eight cores that ten daemons shared, 8 of 22 moves of a busy virtual machine reported freezes of 520 to 756 ms. Its pauses were 84 to 230 ms, and its console was silent for the rest. The stop is listed as a stall.

**Cause.** Without KVM, a new QEMU must translate the guest's code afresh. A cutover keeps 100 ms free for that, and it can take several times as long on shared cores. It shows only after ownership has passed, when the move can no longer be abandoned.

**What was considered.** No fix was tried in code. QEMU cannot carry translations over, and the guest cannot be run beforehand to make them. Faulting its memory in first [gained nothing](../qemu-guest.md#what-the-guest-feels-beyond-the-freeze).
Keeping as much free as the last move took would refuse all later moves of such a guest, and so never measure again.

**Test.** `TestAVirtualMachineThatIsSlowToGetGoingKeepsItsFreezeShort` in lab/e2e, which is expected to fail. It holds the new QEMU with a signal, and so also shows that the reported freeze counts that time.
