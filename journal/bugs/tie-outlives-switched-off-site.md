# A desktop ran twice after a tie between the halves of a cut

**Found by** a tester of the lease between sites, at 7e0ec0cd. It was caused by [a fix](site-removal-shuts-users-out.md) in a3789f9b.

**How it showed.** Each half of four sites declared the other lost. One site was then switched off, and the other half was told so. It fenced the site that was left, and recovered a desktop that ran on there for good.

**Cause.** A site stopped counting lost ones that were exactly as many as the rest, since those could not fence it. A true word about one of its own side changes that.

**Fix.** That rule is gone. Every lost site counts until it is fenced.

**Cost.** The bug that the rule had fixed is open again in part.

**Test.** `TestATrueWordAboutOneLostSiteLeavesNoOtherRunning`.
