# Health was green while a controller did not vote

Found by the tester of the operator's tools, a model.

**How it showed.** A pause of 300 ms in a waiting controller let `wait_for_status=green` succeed.

**Cause.** An inspection ended after 100 ms, and a controller that had not answered counted as well.

**Fix.** If no answer names a problem, health waits up to 700 ms for the silent controllers, and then
is yellow and names them. We did not put the standing into heartbeats: the last heartbeat of a process
that has just been stopped would still say that it votes.

**Cost.** Health takes 700 ms while one controller is silent and the leader has not noticed yet, or
while only the asking node is cut off from it.

**Test.** `InspectionsTest`.
