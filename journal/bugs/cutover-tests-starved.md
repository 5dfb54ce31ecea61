# The tests of cutovers under faults ran out of cores

**Found by** a run of CI.

**How it showed.** 44 cases had a freeze of 502 to 975 ms at the source. Run again on the same 12 cores, with the other 20 idle, two had.

**Cause.** Their 17 clusters kept those cores 92% busy, which is two thirds of a core each. CI had allowed for a third. In the first run another lane and other tests shared the machine. I did not find out whether the product has become dearer, or that figure was already wrong.

**What was done.** The tests now have the machine to themselves, and a second reader found no test, limit or seed changed. One case then still froze for 575 ms, while the machine's host withheld about 40% of its cores' time, and left it about twelve.
So eight clusters now run at once, and not 17. They then passed in CI, and on eight cores, which they kept 42% busy. A second reader found that as strict, though these tests no longer meet full cores.

**What is left.** That does not mend the product. It [waits before a pause on busy cores](busy-cores-long-freeze.md), and these freezes came all the same.
