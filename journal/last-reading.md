# A second reading of release 6's last changes

**The problem.** The changes after a6f23d43 were written side by side in the last hour. A model that had written none of them read each for a loss, a wrong answer, a race, a leak, or harm beside nodes of 7abad894. It found none of those. The first table is from reading alone.

| Change | The fear | Why it does not happen |
|---|---|---|
| A sender takes over a mirror through a sleep | A page counts as at the standby, though the session that carried it broke off | The successor has a new `Refresh`, which has confirmed nothing, so its first look bids for a session. Each session corrects the mirror by the keeper's roots before it sends. `desktop ready` compares those roots too, and a move's seal has the roots of the source's own scan |
| The same | Two goroutines share a mirror, or each sender keeps all before it | The successor waits for the other's end, clones its trees and drops the pointer |
| Datagrams go both ways | A message is delivered twice | Both copies have one number, which the replay filter admits once, as for relays. A shard that comes twice is ignored. 7abad894 receives as before |
| A grant has `Rushes` | 7abad894 refuses the longer array | Both releases skip fields that they lack |
| A poll for a user | An old node ignores `User`, and says that it has nothing | 7abad894 answers no poll, and is called instead. `Mentions` covers each part of a list |
| A client listens to its former gateway | That gateway's refusal ends the client, or its channel stays for good | Such a refusal dismissed the session before too. The client sends no data by it, so the gateway forgets it |

## The waiver, as an operator

Two sites of three nodes ran as processes. One site and one node of the other stayed off after a power cut, and the commands were those of [the runbook](../docs/lost-site.md#a-site-that-is-cut-off).
`--not-restored --not-lost` was refused with code 3 and named `--others-wait`. So was `--not-lost` after the ledger had been forced by itself, and the user stayed out. `--others-wait` let the desktop run and its user in. Once all were back, `--not-lost` was taken again.

Three texts are loose, and were left, since none lets anything run:

- Without `--not-restored`, `--not-lost` is not refused where the ledger must be forced. The plan forces it, and says nothing of the waiver, which it leaves out.
- The plan for `--others-wait` speaks of "your word that the site has not been declared lost", and not of the stronger one.
- A held desktop's trouble names `--not-lost` even where that is refused.

## The new unit tests

Twenty-four faults were planted, one at a time, in the code that the new tests cover, and each was caught. Those tests then passed 20 to 600 times with the race detector, on one core with `-cpu 1,4`.
The link test passed 6 times, the test of stored saves 50 and that of a user behind a cut 200. The link test also fails at a planted dead heading. The pinned replays passed three times plain, and the new archive of three ledgers twice with the race detector.
No test checks that `Mover.Changed` hands a new sender its predecessor. Losing that line would cost only bytes and time.

## A suspended token was listed as live

[The last check](last-check.md#seen-and-left) saw it. The list looked only at a token's revocation and its date, while a suspension is kept beside the tokens.

| Option | |
|---|---|
| A fourth state | Revoking, handing tokens on and the limit of eight all ask whether a token is live, in 7abad894 too. Each would have had to learn it, and sites merge states by taking the highest |
| Show the flag `doubted` | It says that a site may have forgotten, and is set on new tokens too, which work |
| A flag `suspended`, which `token list` shows in place of `live` | Chosen. No rule reads it |

On real processes, an only site whose files had changed owner listed its token as suspended, and as live after `site confirm --not-restored`.
