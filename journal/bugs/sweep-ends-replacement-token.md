# A sweep revoked the replacement token of a desktop that had changed site

**Found by** a tester. The fix of [user-revocation-by-clock](user-revocation-by-clock.md) caused it.

**How it showed.** `token revoke ann` was given at a site that was cut off. Ann got a new token at a second site, and her desktop moved to a third. When the first returned, the new token was revoked everywhere.

**Cause.** A sweep ends each token that the node cannot prove to be younger. A node knew the ages of only those tokens that it had seen its own site issue.

**Fix.** Before it sweeps a token of unknown age, a node asks every node of the cluster, three times in 1.5 s. It counts an answer back from its question, with the margin for clocks' rates, so no delay makes a token seem younger.
That also covers a token that came by `assign`, and a node whose daemon has restarted while its neighbours' have not.

| Option | Why not |
|---|---|
| Ages travel with the desktop | An offer that is held up makes them too young, and every other way that a token travels would need them too. |
| A token lists the sweeps that its issuer had heard of | The issuer in this case had heard of none. |

**Cost.** A token whose age the node does not know [is suspended](input-after-revocation.md) meanwhile. [Ages are also passed on beforehand](sweep-forgets-token-age.md), in case no node that knows one answers in that time. There are two new messages, which a node of cf2d4c0 drops with a warning in its log.

**Test.** `TestASweepSparesAReplacementThatCameFromAnotherSite`.
