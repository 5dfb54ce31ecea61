# A disk of random bytes was taken for another type of file

**Found by** a test that failed now and then.

**How it showed.** About one in 4,000 could not replace an image.

**Cause.** Many types' signatures have only two or three bytes.

**Fix.** A type raises a doubt only if it rests on four bytes or more, which is found by changing each in turn. The three short signatures that refuse a file are confirmed by what follows them.

**Cost.** An MP3 whose length is whole sectors passes for a disk.

**Test.** `TestNoDiskIsDoubtedForASignatureThatItHasByChance`.
