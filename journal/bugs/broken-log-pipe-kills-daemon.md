# A daemon died when the reader of its log ended

**Found by** a tester, at 7abad894.

**How it showed.** A daemon logged into a pipe, and `tee` ended. The next line killed it with no word, and its desktops rebooted elsewhere. Starting it with SIGPIPE ignored, as systemd does, made no difference.

**Cause.** Go ends a program that gets EPIPE on descriptor 1 or 2, unless the program itself handles SIGPIPE.

**Fix.** The commands that serve handle it: `node`, `demo`, and all that listen on the user's machine. Listings and `events --follow` still end with their readers, as `| head` needs. Desktops' processes log to files.

**Cost.** Lines are lost with no word, since there is nowhere to say so.

**Test.** `TestCommandsThatServeOutliveTheReadersOfTheirOutput`.
