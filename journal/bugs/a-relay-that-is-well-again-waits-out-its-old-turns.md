# A relay that was well again waited out its old turns

**Found by** a developer, a model, who put `RoutingTest`'s bound back from 0.15 to 0.2. A minute after a relay had stopped stalling, it got 0.191 of the calls, where a quarter is fair.

**Cause.** A slow peer is sent back by a number of turns, here 189, and only other peers' turns used those up. So it got none of the first 195 calls, however long the rest had been. Our first guess, that its mean wait never fades, was wrong: forgetting that changed nothing.

**Fix.** `Turns` holds nobody back after a rest of 20 s. That costs one comparison for each message. Under steady traffic nothing changes.

**Test.** `RoutingTest.aRelayThatKeepsStallingIsSeldomAskedUntilItIsWell`.
