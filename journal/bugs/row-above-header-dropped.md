# A row above the header was dropped if one of its cells was wrong

**Found by** a tester of the fixes to names and commands.

**Cause.** The fix of [sheet-forms-misread](sheet-forms-misread.md) took any line that was not wholly valid for a title. No release had this.

**Fix.** A line is refused if most of its required cells are valid.

**Cost.** A title of single words between commas is refused too.

**Test.** `TestATitleMayHaveCommas`.
