# `may-stop` overlooks a link that health names as silent to searches

**Open, with no test in the project. Found by** a tester, a model. The case has this file's name.

**How it showed.** Clients only searched. One coordinator was cut from two replicas, and health said so. The only other coordinator got leave, and once it had stopped, takedowns and `GET`s got 503. So did those through a coordinator that was cut from one replica, once a second had stopped with leave.

**Cause.** `StopRule` reads `NodeStatus.unreached`, which has the links that a coordinator's writes have tried. What its searches do not reach is only a sentence among its problems.

**Why it is open.** `unreached` also decides what health says of writes, and excuses the stop of a node that is in it. So adding the searches' silent nodes could give leave that is refused today. They need a list of their own in the heartbeat, which was not tried for lack of time.

**Leads.** A coordinator that is cut from one controller, or from all, is not noticed when leave is given. The tester saw the second once. Neither has a case.
