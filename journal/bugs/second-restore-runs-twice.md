# A second restore made a desktop run at two sites

**Found by** a developer, from a lead of a tester of the operator's tools.

**How it showed.** Two sites were restored to before a move, and then its destination to after it. Both ran the desktop, and no alarm said so.

**Cause.** A review looked only for later epochs. The source had ended its own, and its epoch was no higher.

**Fix.** An answer to a review says which desktops its site owns beyond question. Such a one, or one in the same epoch, is a twin (N6), so the restored copy does not boot until it is known which is stale. That one is set aside, [which is now the restored one](restored-twin-kills-live-desktop.md) if the other is in use. A twin in an earlier epoch is still missed if it is in a cutover just as its site answers, or that site runs protocol version 4. The model has only one restore, and was not extended.

**Cost.** One flag in a review's answer.

**What was left, and its fix.** [Keeping both twins](../twins.md) closed the rest: any answer that has the desktop is a twin, unless that copy is held until this site has answered, and a site in a cutover is asked again.

**Test.** `TestATwinIsFoundWhileItMoves`, `TestATwinAtASiteThatSaysLessIsHeldToo` and `spec/twins.pml`.
