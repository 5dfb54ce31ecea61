# A byte order mark became part of the key's passphrase

**Found by** a tester.

**How it showed.** `key backup` with a passphrase file that Notepad had saved exited with 0. The typed passphrase then did not open the backup.

**Cause.** Only a carriage return was taken off the file's first line. A join token on standard input was read the same way.

**Fix.** The mark decides the encoding, and is dropped. `key restore` also tries the line's own bytes, so a backup of cf2d4c0 still opens with its file.

**Cost.** A wrong passphrase in such a file takes twice as long to refuse.

**Test.** `TestASecretIsTheSameHoweverItsFileWasSaved`, `TestABackupWhosePassphraseKeptAByteOrderMarkStillOpens`.
