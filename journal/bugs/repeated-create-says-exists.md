# A repeated create was told that its own desktop exists

**Found by** a tester of the clients: 5 of 12 repeats through the API, with no `site` in the request.

**Cause.** A node of another site took the empty site for its own, had no record of the name, and claimed it again. The registrar answered that it was taken.

**Fix.** On that answer the node looks the name up, and goes on to the desktop's host if it has this request's ID.

**Test.** `TestARepeatOfACreateSucceedsAtEverySite`.

**Cost.** A create whose name is really taken makes one more search.
