# Ditto marks in the first column dropped a row

**Found by** a tester of the fixes to names and commands.

**Cause.** Two such marks quote the rest of a line. The check for swallowed rows knew a cell that ends with the separator, and this one begins with it.

**Fix.** Both are refused.

**Cost.** None.

**Test.** `TestAQuoteSwallowsNoRow`.
