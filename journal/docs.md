# Rewriting the manual

## The problem

The manual had grown by one feature at a time, and each page used the code's own words. To find out where that hurt, a model that had seen none of the code read the README and the manual,
except for the pages on performance and sizing, as an operator who knows Proxmox would. It then checked its readings against the code. It is one reader, and the same one then did the rewriting, so the new text has not had a fresh reader.

## What was misread

| The text | The first reading | What is true | What was done |
|---|---|---|---|
| "ledger", "lease", "keeper", "heir", "standby", "epoch" | Each was used several pages before the one that defined it. A standby sounded like a running secondary. | A standby is files, or at most a paused process. | A glossary, with Proxmox's counterparts where there are any. |
| The metric's label `sick`, and the page "Sick nodes" | They are the same state. | That page is about `ailing` nodes. `sick` means unable to write for `failover_after`, and no page said so. | The glossary has every state. |
| "Checkpoints" in the steps of a virtual machine's move | They are the snapshots from which a lost site recovers. | They only save QEMU's devices ahead of the pause. | The step has another name. |
| "floor", "image" and "term" | Each has one meaning. | The ownership rules use each in a second sense. | That page now says so. |
| "The round trip that three in four of 3 s of pings take or pass" | The 75th percentile. | It is the 25th. | The table gives percentiles. |
| "Late moves that are not worth keeping waiting" | Moves that have been given up on. | They are the small or overdue ones, which go earlier. | The list says that. |
| "Its replica is level", "sprints", "a lull", "the bar", "parity" | No reading. | Up to date; the last rounds, over UDP; a good moment to pause; its limit; error correction. | The field's words. "Sprint" is defined once, since the code and logs use it. |
| "Doubt: both wait 90 s if the new site has come no closer" | No reading. | A site that only seems nearer because the current one is congested gets a longer wait. | The table goes from a situation to what `connect` does. |
| "It does not do so for nodes from which nothing answers" | It refers to the lost-site runbook, just before it. | It refers to an alarm two sentences earlier. A later edit had come between them. | A section on what to do when something fails. |
| "Nobody copies old files into a node's data folder between two daemons without a reboot" | A detail of a proof. | It is an instruction: reboot after restoring a data folder from a backup. | It is written as one, in bold. |
| "The stand-in" | Some kind of standby. | It is a test program, and is the default guest. | Its page and the README say what it is. |

Most of the hard sentences had one of three faults: a private word, a clause with its subject left out, or a table's cell that was a fragment. The facts were nearly always right.

## What was stale or contradictory

- The page on scale added a site by editing rosters and restarting daemons. Sites are added by invitation. The new steps for adding and removing a site were then followed on six daemons on one machine, and worked.
- The page on connections put five packages under `internal/host/gateway`. Four of them are elsewhere.
- The command-line page had its own account of standbys, from before the present policy. It now links to the one account. So do the accounts of finding a desktop, of protocol versions and of what a gateway is trusted with.
- The page on scale said that desktops are scanned every 1 to 15 s, and the page on moves at least every ten minutes. The second is right.
- The README said that one slow disk can stretch a freeze, and the guarantees that it cannot. It takes two.
- The changelog gave dense encoding's gain as 30%, and the page on moves as a quarter. Both now link to the measurement.
- The changelog's upgrade steps were scattered through thirty entries, though some must be taken before upgrading.

## Choices

**Rewriting or cutting.** The manual did not get shorter. Nearly every sentence held a limit, a reason or a format, and the hard ones were hard because they were compressed.
So they were written out, and the README's table now groups the pages so that an operator can see which ones can be skipped.

**The ownership rules** keep their labels and most of their wording, because the code's comments and the formal model cite them, and a looser sentence could change a rule. They gained a summary and a table of terms.

**The product's own words** stay, such as ledger, standby and rush. They are in commands, metrics and messages, so the manual cannot rename them.

## A second reader

The manual had reached 48,000 words, so another model that had seen none of the code read it cold. The glossary worked: no term stopped it that is listed there. Length and audience were now the trouble.

| What it met | What was done |
|---|---|
| Paragraphs of thresholds that no operator can change, such as "that guess goes on counting as one day's evidence" and "a much dearer one gets its turn" | The pages on moves, following and overload say what happens and what to do. The rules are in [policy-rules](policy-rules.md) and [overload-rules](overload-rules.md). |
| How to run tests, at the end of six pages | One page for developers, docs/testing.md. |
| Late orders, explained on two pages that pointed at each other | One table, beside the exit codes, which is where one looks after a timeout. |
| The guarantees used READY, RELEASE, "revoked" and labels such as X4, and said that these need not be understood. "Revoked" also meant a token on the same page. | Plain words, and no labels. |
| "Forecast" meant a dry run, the freeze's estimate and tomorrow's rush | The first is called a dry run. |
| "Sick nodes" was still about nodes that are not `sick` | It has another title. |
| The examples for users and for sheets made stand-ins from a Debian image, which boot no Debian and write over its disk | They make virtual machines. |
| "Calls that other nodes pass on to it" refuse a node; a checkpoint costs "at most 256 bytes a second" of something; a pinned desktop "moves, since it stays" | Each is written out. |
| The page on scale put an operator's steps for adding a site below a table of callbacks a second | The steps come first. |

It did not become a short manual. About a tenth went, and most of what is left is a limit, a format or a command's behaviour. A quarter of it is for developers, and the README lists those pages apart.

## A second cut: runbooks, the changelog and the README

A review of bd0bd81 found that the changelog retold bugs, that three pages on failures mixed rules with steps, and that the page on commands repeated `--help`.

| Page | Words before | After | The review's target | What was done |
|---|---|---|---|---|
| CHANGELOG.md, released sections | 5,000 | 1,355 | 1,500 | The lists of fixes went to [earlier-releases](earlier-releases.md). Every step and breaking change stayed |
| data-folders, lost-site, sick-nodes | 5,802 | 5,620 | 3,000 | Each begins with a table from what an operator sees to what to do |
| cli.md | 2,943 | 1,928 | 1,200 | The tables of commands became an index by task |
| README.md | 1,103 | 757 | 600 | The list of pages became one table by reader |

The counts are those of `wc -w`, which also counts the bars of tables.

The runbooks' target was missed by far. Little of their text turned out to repeat ownership.md, and the tables of symptoms added back most of that. The rest is thresholds, files' names and the conditions of alarms, which stand nowhere else.
Moving those to ownership.md would have saved no words, and sent operators to a page of proofs. What is left of cli.md is likewise promises about late orders and listings, which no help text has.

The wait after a power cut, which every operator will meet, had been in the middle of a section on restoring a whole site, which few will. It now has its own heading, at the top of its page.

## A third cut: from 67,600 words to under 45,000

The first two passes rewrote sentences and kept every fact on its page, and the manual went on growing. Nearly every sentence was true, so no pass that asked "is this true?" could remove one.
This pass asked who would act on the sentence.

| The sentence | Where it went |
|---|---|
| An operator acts on it, or is surprised without it | It stays, on one page |
| A timer or threshold that nobody can set, such as the 16 MiB turns of a burst | The journal's entry for that decision, under a heading at its end |
| How the lab plays and judges a run, and the simulator's model | [The lab's own page](../internal/lab/README.md), beside its code |
| A run of an earlier commit | [earlier-figures](earlier-figures.md) |
| What `--help`, a metric's `HELP` line or another page already says | Nowhere |

So much of the gain is a move and not a deletion: the repository as a whole is little shorter. What changed is that an operator no longer reads past those sentences.

**Performance** went from 6,800 words to 2,300, and took in the figures that four other pages had. Dropping the figures that were older than the last release would have dropped known misses too, so they stay, with a mark.

**The limits in the guarantees** were a table whose cells had up to 70 words. As a list, each begins with its case, and the page lost a quarter with no limit or test left out.

**The ownership rules** are unchanged, at 5,450 words, for the reason given above. Moving them to spec/ would have met a quarter of the goal at once, and helped no reader.

No page was renamed, and nearly all headings were kept, since code, messages and some 1,400 links name them. Folders by reader were rejected for that reason, and docs/README.md is the way in instead. The new text has not had a fresh reader.

## A fourth cut: from 74,200 words to under 55,000

The third cut had been set aside with the features that it described, and the manual went back to the longer text. Its moved passages stayed in the journal and beside the lab, so several thousand words stood in two places, and had begun to differ.

- **The lab's rules** now stand only on [the lab's own page](../internal/lab/README.md), in their later wording. The models' searches and the steps of a release likewise stand only beside spec/ and the tests.
- **Timers and thresholds that nobody can set** went to the end of the entry for their subject, under a line that says so. Each page keeps the limit that an operator meets.
- **Runs of earlier releases** went whole to [earlier-figures](earlier-figures.md#runs-of-releases-1-to-5-in-full). The manual keeps a short account of each, with its misses.
- **What `--help` says** was dropped, and so was what a command prints by itself, such as the list of `doctor`'s checks.
- **The runbooks** for a power cut, two old disks and a site that is short of nodes became numbered steps, each after a sentence that says why the site waits. Data of earlier releases went to the changelog.

The rules of ownership and the guarantees were left whole. The manual lost 19,800 words, and other files gained 18,600, so the gain is nearly all a move: the repeats that were deleted paid for the new summaries and steps. The new text has had no fresh reader.

Releases now have numbers, which are those of their protocol versions. Their commits stay in the changelog's headings, since messages and tests name them.

The index listed `old-ledgers` twice. A later entry had been given that name and had replaced the first, which is back as [reviewing-old-ledgers](reviewing-old-ledgers.md).
