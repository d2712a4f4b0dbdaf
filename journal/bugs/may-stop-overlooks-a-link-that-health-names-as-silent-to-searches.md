# `may-stop` overlooks a link that health names as silent to searches

**Found by** a tester, a model. The case has this file's name.

**How it showed.** Clients only searched. One coordinator was cut from two replicas, and health said so. The only other coordinator got leave, and once it had stopped, takedowns and `GET`s got 503. So did those through a coordinator that was cut from one replica, once a second had stopped with leave.

**Cause.** `StopRule` knew only of the links that a coordinator's writes had tried.

**Fix.** `LinkProbes` makes rounds of all replicas, by the way that a write takes. We did not add the searches' silent nodes to the heartbeat: searches may go through relays, and so say nothing of the link that a write needs. Health now also names a failed link of an idle coordinator.

**Test.** `RolloutTest.thoughNoRequestHasTriedItsLink`.

**Cost.** At most 100 small requests a second from each coordinator, and none to a replica that has just answered. They touch no disk.
