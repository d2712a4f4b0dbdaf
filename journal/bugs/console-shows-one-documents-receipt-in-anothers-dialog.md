# The console misled about takedowns

Case: entries 1 to 5 of the console's faults. Found by the console tester, a model.

**How it showed.** A slow takedown's receipt or error appeared in the next document's dialog. Refused and unknown outcomes read alike, nothing showed that one was pending, a taken-down hit stayed on the page, a blank reason was kept, and the ids `.` and `..` could not be taken down.

**Cause.** The dialog was the only state, and whichever reply came wrote into it.

**Fix.** Each id has its own record, and the dialog and the notices are drawn from those. A hit goes at its acknowledgement, and stays out of later answers. The request is a bulk, which has the id in its body.

**Cost.** Nothing.

**Test.** The first four tests of `ConsoleFaultsTest`, behind a proxy that holds and loses replies.
