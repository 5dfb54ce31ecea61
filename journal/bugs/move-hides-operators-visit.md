# A user was not told of an operator's brief visit to a moving desktop

**Found by** an independent check: 2 of 21 visits of one request, while each desktop moved about once a second.

**Cause.** Each host knows only its own visitors, and the client replaced one host's names by the next's before it had shown them.

**A wrong guess** was that the only cause lay in the host, which told a user only in answer to their next packet. With that fixed, the same check still missed two visits. The user's log then showed an earlier operator's name in place of one of them.

**Fix.** The client keeps each name for 3 s by itself, and looks at least once a second whatever its interval. A host tells the users that it has heard as soon as an operator comes. The same check, with the same seed, then missed none of its 42 visits.

**Test.** `TestAUserHearsOfAVisitWithoutSendingAnythingMore`, seen to fail, and `TestANewHostsVisitorsDoNotHideThoseOfTheLast`.
