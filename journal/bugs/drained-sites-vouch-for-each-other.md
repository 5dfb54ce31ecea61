# Two drained sites counted each other's copies of an image

**Found by** a tester of the operator's tools.

**How it showed.** Both drains ended with no caution, so the next step would have switched off every copy.

**Cause.** Any other site's copy counted.

**Fix.** A drained site's does not.

**Cost.** None.

**Test.** `TestADrainedSiteKeepsNoImageForAnother`.
