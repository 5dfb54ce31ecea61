# A sheet lost a row, misread a size, and refused a title

**Found by** a tester of the operator's tools.

**How it showed.** Two ditto marks made one cell of a whole row, whose desktop was silently not created. `2.048` MiB became 3 MiB. `New starters, 9 January, 2027` was refused as a header.

**Cause.** CSV lets a quoted cell span lines, a point always marked decimals, and any row of three cells ended the search for the header.

**Fix.** A cell of several lines is refused if it ends in a separator, or if a further line looks like a row. Addresses and remarks still pass. A point before exactly three digits is refused in every size and rate. A row above the header is a title, unless it has a valid value under each required heading.

**Cost.** `1.125GiB` must be written `1152MiB` or `1.1250GiB`. A title of three single words is refused, by its line.

**Test.** `TestAQuoteSwallowsNoRow`, `TestAPointThatMayMarkThousandsIsRefused`, `TestATitleMayHaveCommas`.
