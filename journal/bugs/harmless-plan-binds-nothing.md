# A plan that gave up nothing let `--yes` give up anything

**Found by** a tester, from reading.

**How it showed.** `site recover` said "none". The site then lost two nodes, and `--yes` locked both out, which no plan had shown. The same held for an empty list of `desktop recover`,
for any plan that a node of cf2d4c0 showed, for `--not-restored` across a second restart, and for disks that a node had set aside before `site declare-lost`.

**Cause.** An empty list of risks stood both for a harmless plan and for none at all. cf2d4c0 names no risks, and the last two were not among any plan's.

**Fix.** A plan that is shown always has an entry, and is remembered like any other. One from cf2d4c0 is remembered by its sentences: `--yes` asks for it again, and stops if they differ.
`--not-restored` names its review as a risk, and `declare-lost` each disk that is set aside.

**Cost.** Whoever looks at a healthy site's plan has the next `--yes` of that week refused once, with the new plan. At a node of cf2d4c0 the plan can still change between the second look and the order.

**Test.** `TestAPlanThatGaveUpNothingAcceptsNoLoss`, `TestAPlanOfThePreviousReleaseBindsByItsWords`, `TestAnEmptyListOfLostDesktopsAcceptsNone`, and on real nodes `TestSiteRecoverIsHeldToThePlanThatAnotherNodeShowed`.
