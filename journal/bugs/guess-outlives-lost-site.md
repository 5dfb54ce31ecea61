# A guess at a user that rested on a lost site shut them out later

**Found by** a tester of the tokens' fixes, at 7e0ec0cd. It was caused by [0231f1cc](split-delete-keeps-leavers-token.md).

**How it showed.** A user was lent a desktop while their site was silent, and that site was then lost. After a later cut, their token stopped opening a third desktop, though nothing had been deleted.

**Cause.** A lost site never answers, so the lent desktop stayed a guess, and a guess confirms no other.

**Fix.** A guess that a lost site would have had to deny stands.

**Cost.** If that site had deleted the user's last desktop, nobody learns of it.

**What is left.** A site also denies a desktop that has moved away during the cut, once 64 others have left after it. Its user then needs a new token. `TestASiteVouchesForAUsersDesktopHoweverManyHaveLeftSince` shows the denial, and is expected to fail.
Vouching for every desktop that was last heard of elsewhere is no fix: that record may be the very one on which the guess rests, and a leaver's token would then go on working.

**Test.** `TestAGuessThatALostSiteCannotAnswerStands`.
