# A raw export that began with a qcow2 file was imported as that file's disk

**Found by** a tester of the operator's tools.

**How it showed.** The export and the import both exited with 0, and the new desktop had only the inner image.

**Cause.** The format was chosen by the first bytes alone.

**Fix.** A file that is named `.raw` and has such a header is refused until its format is given.

**Cost.** A qcow2 file under that name needs the flag too.

**Test.** `TestARawFileThatBeginsAsQcow2NeedsItsFormatSaid`.
