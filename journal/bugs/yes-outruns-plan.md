# `--yes` could give up more than the plan that was read

**Found by** the author of the fix that it limited, from reading.

**How it showed.** An operator read a plan of `site recover` that lost nothing. The node that had shown it died, `--yes` went to the last node, and that locked both others out.
`desktop recover --yes` took whichever checkpoint was the best by then, however much older.

**Cause.** Only the daemon that had shown a plan remembered it, and nothing remembered the list of `desktop recover`.

**Fix.** The command remembers the plan's risks in the user's cache folder, and sends them with `--yes`. A refusal carries the risks of the plan that it shows. `desktop recover` remembers each desktop's checkpoint, so a list of all binds a later command for one.
A required token from the preview was rejected, since it would break every script that passes only `--yes`. The site's ledger cannot keep the plan, as it has no quorum then.

A plan that gave up nothing was at first left out: see [harmless-plan-binds-nothing](harmless-plan-binds-nothing.md).

**Cost.** A few small files for a week. A plan that was read on another machine [bound only through the daemon that showed it](yes-unbound-to-plan.md).

**Test.** `TestSiteRecoverIsHeldToThePlanThatAnotherNodeShowed` on real nodes, `TestSiteRecoverSendsThePlanThatWasRead` and `TestDesktopRecoverIsHeldToThePlanThatWasRead`.
