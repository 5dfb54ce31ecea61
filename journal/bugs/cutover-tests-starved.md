# The tests of cutovers under faults ran out of cores

**Found by** a run of CI.

**How it showed.** 44 cases had a freeze of 502 to 975 ms at the source. Run again on the same 12 cores, with the other 20 idle, two had.

**Cause.** Their 17 clusters kept those cores 92% busy, which is two thirds of a core each. CI had allowed for a third. In the first run another lane and other tests shared the machine. I did not find out whether the product has become dearer, or that figure was already wrong.

**What was done.** The same 17 clusters now have the machine to themselves. A second reader found no test, limit or seed changed.

**What is left.** That does not mend the product. It [waits before a pause on busy cores](busy-cores-long-freeze.md), and these freezes came all the same.
