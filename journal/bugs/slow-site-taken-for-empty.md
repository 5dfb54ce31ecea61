# A slow site was taken for an empty one

**Found by** a review, by reading.

**How it showed.** A list gives up on a site that answers no hail for 150 to 700 ms, and names it. Five callers dropped the name:

- A revocation's second look, for a desktop that was moving. Its site was then told that the sweep was done, so a token dated by a clock that was ahead survived.
- Its checks for "no such user" and for a misspelt name. The latter also ended the command before a silent site was owed anything.
- The look that dates a revocation. A late one then spared a token that it had not seen, if that token's clock was ahead.
- `login`, which said "desktops: none".

And a site whose round trip stayed over 350 ms was left out of every list, however often it was asked.

**Fix.** A revocation gives each site its whole 4 s, and one that fails in any round is owed the sweep. "There is none" needs every site's answer. A look with gaps names the desktops that it saw, and only their later tokens are spared.
A hail's late answer is remembered for ten minutes, and the site then gets twice that long.

**Not chosen.** Waiting 4 s everywhere. With 100 sites one is always silent, so every `assign` and sign-in would take that long.

**Cost.** If a site is silent and a revocation is over 3 s late, it also ends the tokens of a desktop that was made meanwhile.

**Test.** `revoke_test.go` and `down_test.go` in `internal/api`, and `hail_test.go` in `internal/net/roster`.
