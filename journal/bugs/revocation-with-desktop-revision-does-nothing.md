# A revocation with a desktop's revision succeeded and revoked nothing

**Found by** a tester of release 7.

**How it showed.** A program gave `RevokeTokens` the `revision` of one of the user's desktops. The call succeeded, and her token still opened the desktop. Other calls gave false answers, such as `not_found` for an operator who exists.

**Cause.** A revision did not say what it was of, and each handler read from it what it expected. A listed desktop's has the date 0, so the order counted as held up since 1970, and spared every token.

**Fix.** One check stands before every order, and refuses a revision that is not of the order's subject. `GetRevision` adds a key that names the subject, since those of a user, the roster and the settings were bare dates.
A desktop's and a name's cannot have one, because nodes of release 6 take only one key there. Those, and all that such nodes give, are told by their keys. A late revocation that spares every token now fails as overtaken.

**Cost.** Revisions are about ten bytes longer. While a node of release 6 answers, one of its bare dates still passes for another, which is as good a date.

**Test.** `TestEveryOrderTakesOnlyTheRevisionOfItsOwnSubject` crosses every order in the API with every kind of revision. Also `TestALateRevocationThatSparesEveryTokenSaysSo`, and `TestOrders` on real nodes.
