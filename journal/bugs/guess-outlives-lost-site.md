# A guess at a user that rested on a lost site shut them out later

**Found by** a tester of the tokens' fixes, at 7e0ec0cd. It was caused by [0231f1cc](split-delete-keeps-leavers-token.md).

**How it showed.** A user was lent a desktop while their site was silent, and that site was then lost. After a later cut, their token stopped opening a third desktop, though nothing had been deleted.

**Cause.** A lost site never answers, so the lent desktop stayed a guess, and a guess confirms no other.

**First fix.** A guess that a lost site would have had to deny stood. A site still denied a desktop that had moved away during the cut, once 64 others had left after it. Vouching for every desktop that was last heard of elsewhere was no fix, since that record may be the very one on which the guess rests.

**Fix.** [Nothing is guessed](../user-generations.md#what-it-cannot-know), so no site is asked to confirm anything. The function that did is gone, with its test.

**Test.** `TestTheSameUserKeepsTheirTokensWhateverBecomesOfTheSilentSites`.
