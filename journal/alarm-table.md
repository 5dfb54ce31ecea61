# One table of alarms

**The problem.** Alarms were bare sentences, built in about 60 places. Runbooks found them by quoted fragments, and the metrics knew of eight conditions that somebody had counted a second time.
A trial showed the cost: a site [kept all its users out](bugs/stopped-site-looks-healthy.md) while Prometheus saw nothing.

**What was built.** `base/alarm` has a row for each kind: a code, the sort of subject, a severity, a delay, a meaning, advice and a runbook. The index in the manual and the example alerts are generated from it, and a test compares them, and checks that each runbook's heading exists.

## Decisions

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where do the sentences live? | Where they were. A row has only what is true of every case | Templates in the table. A stuck cutover has nine sentences, chosen by the ledger's state, and tests and scripts match them |
| One code for each sentence? | One for each remedy, which made about 50 | One for each would be over 80, and a reworded branch would change what alerts fire |
| How does `status` show a code? | On a line after its alarms, with the advice | Inside the `ALARM` line, which scripts match. Advice after each alarm would be repeated for a hundred sites |
| How does the API? | A second list, `alarm_details`. The sentences stay the truth: one that has no details is `uncoded` | Changing the field's type. And a node of 7abad894 merges the sentences of a site that has no quorum, but passes on the details of only one node, so the two lists cannot be taken to be in step |
| Who exports the metric? | Every node, as it sees its site, and rules take the maximum | The leader alone, as for other figures of a site. A site with no leader would then have no alarms, and leases are held by each node |
| Series that are zero? | All are served, about 50 for a node | Leaving them out. A rule with a misspelt code would then look the same as a healthy site |
| May a row advise `site recover`? | No, and a test says so | Only the code that has probed the silent machines can rule the network out |

## What went wrong

- **The metric first called the code of `status`.** That asks neighbours for their layers with the caller's token, and a scrape on `metrics_listen` has none. Giving nodes a right to the API would have widened what a stolen one can read. The metric uses the service by which nodes already tell each other which layers they lack.
- **The console lacked three kinds of alarm that `status` had,** since they take a question to every node and the console asks each second. It now has them, up to 5 s old.
- **A node's certificate was reported only if that node answered the command.** So an alarm that was meant to give 90 days' notice showed in one `status` of three, or never. The answering node now asks its neighbours.

## Warnings before a token ends

A fixed week would alarm at once for a token that was issued for a day, so the last quarter of its life must have begun too. Only a desktop's last token counts, and only an operator's last credential of that role or a greater, or renewing would not end the alarm.
That misses a successor which was issued and never installed. `connect` covers it for users: it goes by the token that it holds, which does not say when it was issued, so it has no rule of the quarter. Nothing covers it for a program's credential.

Every site has the same roster, so a hundred sites would each name the same credential. Only those with a signer do.
