# A misspelt or missing JSON field made an order do more than was meant

**Found by** a check of the code against Connect's source, and then by a tester.

**How it showed.** `RevokeTokens` with `tokenID` revoked all the user's tokens. `DeleteDesktop` with `keep_for` erased a desktop. `AssignDesktop` with `username` gave it to nobody.

**Cause.** Connect's JSON codec discards unknown fields, and in seven orders an empty field means "all" or "nobody".

**Fix.** The nodes' JSON codec refuses unknown fields. It also refuses those seven orders unless they have either the field or a flag, `all` or `nobody`. The command line refuses an empty value for each flag whose absence widens or redirects a command, as it did for `--site`.

| Option | Why not |
|---|---|
| Take `"token_id": ""` as meant, and refuse only an absent field | An unset shell variable gives just that, and generated clients cannot send it. |
| Be as strict with the binary form | It has no names to misspell. The last release's clients and nodes speak it, and would be refused in an upgrade. |

**Cost.** A program that sends JSON must add the flag where it means all. The last release ignores the flag, so it can be added before the upgrade.

**Test.** `TestASlipInJSONReachesNoHandler`, `TestAnEmptyFlagIsNotTakenForItsDefault`.

**The binary form.** There an empty field went on meaning all, since the commands of protocol version 5 send just that. They now send the flag, and a node refuses an order without it once its ledger is in version 6.
Only the first node judges a call, or a site that had finished its upgrade would refuse what one that had not passed on. `TestAnEmptyFieldInTheBinaryFormDoesNotMeanAll` has these cases.
