# Health as metrics, sizes on request, and changes without a restart

## The problem

Health was only JSON, so nothing could alert on a lost majority or a filling disk. A certificate was read once, and the authority's could not
be renewed at all, although it expires with the nodes'. A moved controller meant editing every node's settings.

## Metrics

| choice | instead of | why |
| --- | --- | --- |
| Health is read at each scrape. | A timer | It is never stale, and free if nobody scrapes. A scrape waits a second while no controller answers. |
| Only coordinators and controllers show it. | Every node | A status is 100 KB at 1,000 nodes. |
| A series only for a node that is down | An `up` for each | That would be nodes times coordinators. |
| NaN while no controller answers | Zero | "No node is down" would be false. Health itself is red then. |

The threshold of 1,000 memory misses a second is a guess, and was not measured.

## Sizes

`_stats` asks the data nodes when it is called. Putting sizes into heartbeats would have sent every index's four times a second, for a figure that is read once a minute.
Segments span shards, so there is no size for one shard, and `primaries` is the mean of the copies that answered.

## Certificates

A node takes up new files only if the key fits the certificate and the certificate's authority is one that it trusts both before and after. So another authority comes in three steps: trust both, show the new one's certificate, drop the old one. A copy replaces the files one at a time, and a
node that took up another authority early would lose its peers at the next reconnection. `--renew` keeps the authority's key for that reason.
Keeping the key and the name was not enough, as a real handshake showed: a node's certificate also names its authority's serial number, so that stays too.

## Moving a controller

The expected work was a new command and a change to Raft's group. Neither was needed: Ratis knows controllers by name, and a moved one already announces itself to
those that it calls. Only a node's memory of that was missing, so a cluster whose controllers had all moved could not start again.
Each move is stored with the setting that it replaces, and is forgotten if that setting is edited. Otherwise a copied data folder, started for a drill, would call the real cluster.
