# `cluster down` left the nodes of a renamed folder running

Case: `cluster-down-leaves-the-nodes-of-a-renamed-folder`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** After the folder was renamed, `cluster down` succeeded and all three nodes ran on.

**Cause.** A process counted as the node only if its arguments had the settings file's present path.

**Fix.** It also counts if its working folder is the cluster's, which a copy's is not. Where that cannot be told, it counts if the path that it was given is gone. `cluster up` refuses a folder whose nodes run from a former path.

**Cost.** Nothing.

**Test.** `RewrittenFilesTest.aRenamedFolderStopsItsNodesAndACopyStopsNone`.
