# A virtual machine could not have 8GB of memory

**Found by** a tester of the operator's tools.

**How it showed.** `--memory 8GB` was refused by `create`, `set` and a sheet, while `4GB` was taken.

**Cause.** A size was rounded to whole MiB only if it was not whole pages, and 8,000,000,000 is.

**Fix.** The node rounds every virtual machine's memory up, and a sheet compares with the rounded size. Rounding in the parser was rejected, since stand-ins may have any number of pages.

**Cost.** None. A node of 044f7a6 still refuses the size.

**Test.** `TestAVirtualMachineTakesADecimalSizeAndNoUEFIDisk`.
