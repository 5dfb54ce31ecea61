# A desktop that was deleted at a site which was then lost could be recovered

**Found by** the review of bd0bd81, from what guarantees.md admitted.

**How it showed.** `desktop delete` and `desktop erase` ended with code 0 at a site that was cut off. If that site was then lost, `desktop recover` booted the desktop from a standby, with its tokens.

**Cause.** Nothing waited for another site to hear. Reading for the fix found a second way: a registrar that had heard, and was silent when the operator decided on the recovery, later granted it without a word of the deletion.

**Fix.** Both commands wait up to 3 s for one of the name's registrars or a standby's site, and otherwise end with code 4 and say what to do. The site has an alarm until one has confirmed. A registrar's grant carries the epoch of the latest deletion, so the desktop comes back deleted.
They do not wait for a desktop that has no standby, since nothing could be recovered.

The first version counted only registrars, and so raised a false alarm when the one other registrar was down and a standby's site had confirmed.
It also failed the deletion of stale twins at a site that was recovered to one node, which is a documented remedy and is never told to anyone. There the commands still end with code 0, under the alarm.

| Option | Why not |
|---|---|
| Refuse to delete until another site has heard | The disk would stay, and its user would stay in, which is worse than either outcome |
| Refuse to recover what may have been deleted | That is every desktop: no other site can know |

**Cost.** A `delete` of a desktop that has standbys takes a round trip longer, and at a site that is cut off, 3 s and code 4. An order that never left its site is still lost with it, and only its operator knows.

**Test.** `TestADeletionThatWouldNotOutliveItsSiteIsRefusedOrSaysSo`, `TestAnyOtherSitesWordLetsADeletionOutliveItsSite` and `TestARegistrarsGrantBringsTheNewsOfADeletion`.
