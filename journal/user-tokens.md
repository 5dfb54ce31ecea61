# Users' tokens

**The problem.** A user needs a credential that opens their desktops from any site, and that can be revoked, with no global quorum.
Operators' tokens are JWTs signed by the cluster's key. No node has that key, and none should get signing power.

**Who makes a token.** Four designs were weighed on paper, and only the last was built.

| Design | Why not |
|---|---|
| Signed by the cluster's key | Everyday issuing would need the key that should stay offline. Listing would still need a record. |
| Signed by a key that an operator's credential certifies | Users' tokens would end with that operator's credential, and an operator could make tokens that no list shows. |
| A table of all tokens, gossiped to every site | Any node could then add a token for any desktop anywhere, which is signing power by another name. |
| A random secret, whose hash is in the desktop's record | Chosen. The record is always where the desktop is, so a site that is cut off needs nobody else. |

The price is that the node that takes a call cannot check the token alone. Passing the call on and letting the host refuse it would have let
anyone make TLS calls across the WAN, and learn from the delay where a desktop is. So the token's ID rides in the directory's search,
before any handler runs, and a refusal always takes one second. From a laptop with 1% loss, five refusals for another user's desktop took
1.04 to 2.08 s (median 1.05), and five for a name that does not exist took 1.05 to 1.28 s (median 1.05).

**Where a revocation goes.** Marking the record is not enough: the desktop's site may be the one that is cut off, and the operator may not even
know where the desktop is. A list at every site is not enough either, since a desktop can move to a site that has not heard. So it is both.
The ID ends in the token's expiry, which tells a site how long to keep a revocation for a token that it has never seen.
Every site that answers takes on telling those that did not. With only the operator's site doing so, a cut between those two
would have held a revocation back although other paths were open. The end-to-end test heals only such another path.

With sites 80 ms apart, ten runs of `token revoke` took 115 to 138 ms, and the user's TCP connection was reset 339 to 494 ms after the command began.
Those runs were in step with the once-a-second check, so a second more is the figure to plan on.

**Limits on moves** are a token bucket in the same record. One in a node's memory would have been multiplied by the number of nodes, and one for each token by issuing.
A refused request is turned away before it enters the log.

**Found while reading the result.** Two `connect` processes for one desktop, one for each service, would each have replaced the other's move
and spent the allowance doing it. A user's request for the site that their move already leads to now returns that move.

## Who has heard of a revocation

| Who has heard of the revocation | Effect |
|---|---|
| The desktop's site | The token no longer opens it, through any gateway, and wherever it goes later. |
| Only the gateway's site | The token is refused at that site, and its connections are cut. If you revoked all of a user's tokens, this covers only those that some reachable desktop lists. |
| Neither of the two | **The token still works**, until a site that has heard can reach the desktop's site, or until it expires. An operator who can reach that site directly can revoke it there. |

The last row is the price of letting a site that is cut off keep serving its users. Tokens with short lives limit the risk.

A site that hears late that all a user's tokens were revoked ends each one that it cannot prove to be younger. It trusts no date for that, since a clock that was ahead would undo the revocation.
So a new token from a site that had not heard is ended too if all that site's machines have rebooted since, or if it was issued in the first tenth of the time that the news took. Issue a replacement while the desktop is at a site that has heard.
