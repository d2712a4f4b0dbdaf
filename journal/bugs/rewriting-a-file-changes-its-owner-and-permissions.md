# Rewriting a file changed its owner and permissions

Case: `rewriting-a-file-changes-its-owner-and-permissions`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** After `credentials` ran as root, a node's private key list was readable by all, and its `node.key` by root alone. Exported lists and `cluster.json` were replaced in the same way.

**Cause.** A new file took the old one's name, with the caller's owner and umask.

**Fix.** `OperatorFiles.replace` starts from a copy with the old file's attributes. Keeping only the mode would have been worse: a node that cannot read its list keeps the revoked key. So the command fails if it cannot keep the owner and group of a file that not all may read. That was [too strict](owner-cannot-revoke-a-key-if-the-list-has-roots-group.md) at first.

**Cost.** The old file is copied once, since Java carries an access list over in no other way.

**Test.** `RewrittenFilesTest.aNodeCanStillReadItsCredentials` and `anExportKeepsItsReadersAndTouchesNoOtherFile`. They check owners only when run as root.
