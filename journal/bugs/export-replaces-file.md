# An export replaced a file that appeared meanwhile

**Found by** the review of cf2d4c0.

**How it showed.** Two exports to one name both succeeded, and the later replaced the earlier.

**Cause.** The name was checked at the start, and the file was renamed over it at the end.

**Fix.** The rename refuses to replace. The other commands that write files create them exclusively.

**Cost.** The export that loses the name must be repeated.

**Test.** `TestAnExportReplacesNoFileThatAppearsMeanwhile`.
