# A new view turned health green while writes missed a replica

**Found by** a tester of fixes, a model, as a lead. The fixer of the deadline, a model, showed it in simulated time.

**How it showed.** A coordinator's writes did not reach one replica, and it said so. Another replica restarted, and the warning was gone until a client's write failed to arrive again.

**Cause.** The probe of a silent replica belongs to a view, and ended with it.

**Fix.** It goes on in a current view of any group in which that node has a seat, and ends when the node answers or has none.

**Cost.** A probe a second to an absent replica, now for as long as it keeps a seat.

**Test.** `SlowLinkTest.aNewViewDoesNotMakeItForgetThem`.
