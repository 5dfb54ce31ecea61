# A backup that was made during a review gave a desktop back to its former user

**Found by** a tester, who varied the moment of the backup in the simulation.

**How it showed.** A site lost its power while another was silent, so its review stayed open. A desktop was assigned to Ann, and the site was backed up. Later the desktop went to Max, or was deleted. After a restore Ann's token opened it for good, and the site told the others that it was hers.

**Cause.** An assignment during a review is later than all that the review can find, and the record said so by clearing `UserUnproven`. That was kept through further restarts, on purpose, but such a restart may be a restore to a time after the assignment.

**Fix.** A restart puts the assignment in question again. If the review then finds a later handover, the desktop goes to nobody until an operator assigns it. A deletion that the record lacks ends the tokens too.

| Option | Why not |
|---|---|
| Always carry the lost order out | A power cut after a real restore would undo what the operator had put right since |
| Keep the user, and only end the tokens | The former user's next token, for any desktop, would open this one |
| Let the two orders' dates decide | Protocol version 4 does, and a wrong clock chooses the user |
| Count such assignments in each handover | It needs no clock, but a site on the last release would confirm the handover without the count |

**Cost.** After a restore, an assignment and a second restart, all before the review has found the lost order, even the rightful user needs `desktop assign` and a new token.

**Tests.** `TestABackupThatWasMadeInAReviewBringsNoEndedTokenBack` in the simulation, and `TestNoDateChoosesBetweenAnAssignmentInAReviewAndALostOne`.
