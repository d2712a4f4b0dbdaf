# `receipts --out F` took over the file `F.new`

Case: `receipts-out-takes-over-the-file-called-new`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** A file called `list.new`, such as another export's, was gone after `receipts --out list`.

**Cause.** The scratch file had a fixed name, which is safe only in a node's own folder. One that was left over also passed on its owner and mode.

**Fix.** The scratch file is hidden and has a random name.

**Cost.** A command that is killed with SIGKILL while it writes leaves that file behind.

**Test.** `RewrittenFilesTest.anExportKeepsItsReadersAndTouchesNoOtherFile`.
