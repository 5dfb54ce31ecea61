# A refused sign-in held a reload, and the node's desktops, for a second

**Found by** a tester of release 6. It showed in all 15 reloads.

**Cause.** A refusal takes a second, so that its time tells nothing. The call used `context.WithoutCancel`, so that a caller who hangs up keeps its place in the line. That also cut it loose from the daemon, which serves no disk while it waits for its calls. Three more calls had the same form, one of them for 20 s.

**Fix.** `lifetime.Outlast` outlasts the caller and ends with the server. The linter forbids `context.WithoutCancel` in all code that a daemon runs.

**Test.** `TestNoKindOfCallOutlastsItsServer`, and the strangers of `TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection`.

**Cost.** A creation whose caller has hung up now ends with its daemon. A crash could always do that, and a repeat of the order finishes it.
