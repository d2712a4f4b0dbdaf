# Input after a gzip member was dropped

Case: `takedown-file-silently-skips-ids-after-the-gzip-part`. Found by the libraries tester, a model.

**How it showed.** `takedown --file` read the first gzip member, dropped the plain or damaged rest, and exited with 0. `load` shares the reader.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read the next member's header for the end of the input.

**Fix.** `TextLines` reads with Commons Compress, which fails on anything after a member that is not another. The server's side is in [its own entry](gzip-body-drops-input-after-a-member.md).

**Cost.** Nothing.

**Test.** `CommandLineTest.inputAfterAGzipMemberIsReadOrRefused`.
