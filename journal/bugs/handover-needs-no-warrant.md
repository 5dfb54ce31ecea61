# One node's word that a desktop has changed hands is believed

**Open. Found by** a reading of release 6. Its effect has not been shown on real nodes.

**How it shows.** A stolen node tells other sites that a desktop has another user. That takes effect at a site's restore, or in a recovery with `--other-user`.

**Cause.** `State.Believes` takes any handover, since `desktop assign` signs none.

**Tried.** Nothing yet. The assignment could carry a warrant, as a revocation does.

**Test.** `TestOneNodesWordHandsNoDesktopOver` shows that it is believed.
