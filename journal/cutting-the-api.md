# Cutting the API

## The problem

`internal/api` had 104 files and 13,170 lines, without its tests, and one type, `server`, with 375 methods. At 7abad894 that type had 291, so it grew by a quarter in three landings.
Any handler could read a caller's token, force the ledger or end an upload. The alarms were in fourteen files. The design review asked for four packages: `auth`, `fleet`, `recover` and the survey.

The cut was made just before a single run of CI, so it was allowed to change no behaviour.

## What was done

A table of which file uses which name of which other, made with `go/types`, showed that the four could not leave by themselves. All of them read the site's ledger, parse revisions and make coded errors. So those went first, and there are sixteen parts. [The architecture page](../docs/dev/architecture.md#the-api) lists them.

| | Before | After |
|---|---|---|
| Files of package `api`, without tests | 104 | 47 |
| Its lines | 13,170 | 5,600 |
| Methods of `server` | 375 | 178 |
| The largest part | | `images` and `rescue`, 1,440 lines each |
| `ledger/review.go` | 525 lines | 173, and six files of 31 to 132 |

All the parts together have about 1,000 lines more than what they replace. Those are imports, the structs that say what each part needs, and comments on what is now exported.

The moves were made by a throwaway program. It took a list of declarations, exported only those that something left behind still used, and printed both that list and what the moved code still needed of the old package. Where either list was long or ugly, the code was changed by hand first:

- A caller's token and signature stay private to `auth`. Handlers that read them now ask the `Caller` to pass a call on, or to sign.
- A clone and a copy each repeated five steps of an import, which would have exported `errands`, `store` and `uploading`. They share an `images.Draft`.
- `lobby` would have exported six limits and its listener's fields. It exports a listener, a handler and `Configure`.
- The search and the census were to be in `fleet`. They call nothing, so they are `census`, and their tests need no server.

## Options

| Option | Verdict |
|---|---|
| Embed the parts in `server`, so that no call site changes | No: its method set would be as large as before. Only the value that is handed to Connect embeds them |
| Give each part the server, behind one wide interface | No: that is the same type under another name |
| One Connect service for each part | It would change the procedures' paths, which signatures and older nodes use |
| An interface for all that a part needs from above | It makes `server` export methods. `rescue` has one, of three methods. The others need one or two functions, and take those as fields |

The cost of fields is that one can be forgotten, which shows only as a panic in a rare call. `TestEveryPartIsGivenAllThatItAsksFor` checks them all.

## How it was checked

Besides the tests, both trees were reduced to their statements, with letter case and qualifiers dropped, and compared as sorted lists. About 680 of 16,000 lines differed, counting both sides, and those were read: renames, wiring, and the changes above. That cannot see a change of order, so the chain of handlers and interceptors was compared by eye.

One statement does less than before. The list of a site's images made a whole view of each desktop and used only its record, and now takes the record.

## What nearly went wrong

- Exporting the view's `unproven` would have hidden the field `Unproven` of the record that it embeds. Nothing read that through a view, and it is `Withheld` now. Check for this whenever a type that embeds another is exported.
- `goleak` ran for the whole old package. The parts whose tests start goroutines each have their own `TestMain`.
- The newest `gopls` needs a later Go than the project's, so it was not used.

## Names

| Was | Is |
|---|---|
| `Chime`, `Grounds` (the types) | `ClockSample`, `SignedOrder` |
| `Sequels`, `Onces` | `MergedUsers`, `AppliedOrderIDs` |
| `Wary`, `Excused` | `TwinsPossible`, `OperatorSaidNotRestored` |
| `Outlived` of a state, and of a desktop | `LostBeforeLapse`, `TwinInUseAt`. The message of `consensus` keeps the name |
| The hooks `bequeath`, `testify`, `welcome` | `chooseHeir`, `awaitWitnesses`, `syncUser` |
| `cramps.go`, `api/census.go` | `layerroom.go`, `list.go` |

Stored fields keep their old names in CBOR tags, and `TestRenamedFieldsAreStoredUnderTheirOldNames` pins them.
"Mark", "held" and "doubt" were left. Each use must be read to see which meaning it has, and the manual and the API use those words too. Removing `Guarded` changes conditions, and is no rename.

## What is left

`server` still has desktops, moves, snapshots, and users with their tokens. Users are the next cut: `namesakes` is nearly pure, but revoking reads five of its fields. Snapshots call back into creation.
The ceilings in `architecture_test.go` are a little above today's counts, so that a fix can still add a method: 180 for 178 methods of `server`, 145 for 142 of `site.Agent`, 127 for 125 fields of `ledger.Desktop`, and 26 for 25 calls in `txn.edit`.
