# An owner could not revoke a key if the list had root's group

Case: `owner-cannot-revoke-a-key-if-the-list-has-roots-group`. Found by the tester of the commands' fixes, a model. It was a regression of `6a9ad736`.

**How it showed.** Root made credentials under umask 077 and ran `chown -R USER`. That user's `--revoke` exited with 1 and revoked nothing. Renewing a
certificate failed likewise, and so did `receipts --out` on such a file, or on a list that a group shares with mode 660.

**Cause.** `OperatorFiles` demanded the same owner and group, whether or not anyone read the file through them.

**Fix.** The group may change if it has no rights, or if it is root's and the file is no secret. An exported list may pass to another member of its group,
if the group may write it and new files in its folder get that group. The command also sets the group where it cannot set the owner.

**What was weighed.** Writing in place would keep everything, but a crash could then leave half a list.

**Cost.** Java cannot tell who is in a group. A shared list's former owner who is not in it loses access, as under `f9b1651`, and so does a member of root's group.

**Test.** `SharedFilesTest`, which acts as other users and so runs only as root.
