# A late Undrain from the console undid a later drain

**Found by** a tester.

**How it showed.** The console's request was held up in the network. The operator drained the node again from the command line, and the request then arrived and ended that drain.

**Cause.** The page sent no revision with Drain and Undrain, so the node bound them as they arrived.

**Fix.** The page reads the site's revision when the dialog opens, as it does a desktop's for a move. Its Cancel names a move's ID, and needs none.

**Cost.** One more call for each dialog.

**Test.** "drains a node" in the console's browser test.
