# Keeping clusters, and processes, apart

## The problem

A connection checked only the name that was called for. Names repeat between clusters and addresses
are reused, so one cluster's bulk took down another's documents. `IdentityTest` showed two more faults
on the old code. A node of another cluster at a vacated address was told by the first cluster's leader
that its folder was foreign, and exited. A second process under a live node's name took over its
connections and its seats, and writes got 503.

## Where to check

| option | against it |
| --- | --- |
| A cluster id in each protocol | The control protocols had one, and still leaked: `Inspect`, `AcceptLoss` and the transport's own address book had none. Each new protocol must remember it. |
| An id in each frame | Eight bytes a message, and it does not stop a stranger from replacing a connection or an address. |
| A handshake in which both ends speak | One more round trip for each new connection. |

The handshake won, since it is one place and costs a message nothing. None of the others was built.

## A node that has no id yet

A controller with an empty folder, called by a leader that knows its name, is either that leader's
replacement or part of a new cluster at a reused address. Nothing on its disk tells which.

| option | against it |
| --- | --- |
| A cluster name in the settings | Both clusters would have the default. A required one would break every existing settings file. |
| A new node trusts only connections that it opened | Its own list may hold a reused address too, and the far end cannot tell a stranger from a replacement. |
| Equal `controllers` settings | Replacing a controller changes one address, and running nodes keep the old list. |
| A majority of `controllers` in common | Nodes that spell the addresses differently cannot join. |

The last won. Each end also offers the addresses that the cluster's state has for the controllers, so
any number can be replaced in turn. Two clusters that give most of their controllers the same names
and addresses are one cluster to a new node. Only credentials tell those apart.

A node hangs up all its connections when it joins, and before it starts its roles: a cluster founded
anew on the old controllers' addresses passes the test of settings with the old cluster's nodes.

## Two processes under one name

The controllers could have judged by heartbeats, but by then the newcomer has already replaced the
connection on which they would answer the first. So each node gives a name to one process at a time,
and hands it on when that one's connections close or fall silent for 2 s. A killed process frees its
name at once. A process that most controllers refuse for 3 s stops. No single one can stop it, since
one that was paused may have given the name to the wrong process. Any split is shown in health.

## Host names

`AddressChangeTest` failed with a 500 while Java kept names for 30 s, and passes with 1 s. No cache at
all would look a dead peer up 20 times a second for each of three connections.

## A wrong guess

Netty's `ChannelGroup.close(matcher)` looked like the way to hang up. In a group that stays closed it
also closes every later connection, whatever the matcher, and the node never talked again.
