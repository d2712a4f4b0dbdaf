# Seeing a hang-up behind a pipeline

## The problem

A write may be stored only while its client waits. A node that leaves a socket unread cannot see what lies in it, or what its full window keeps at the sender: a close, or writes that are growing old. Five fixes had tried to infer when such a socket had been caught up with: a short read, 500 ms of reading ahead, 500 ms more after a stall of a second. A tester, a model, beat the last with a send buffer of 4 MiB on a link of 100 Mbit/s, where 49 of 148 deletes were undone. No such rule can hold, since a slow link leaves the socket empty between any two packets.

## The options

| option | result |
| --- | --- |
| Close a connection that pipelines behind a write | Not built. It is the least code, but the manual of each release allows pipelined writes. It also leaves the first write as blind as before, since the close may lie behind the requests that follow it. |
| Date every request from the start of its pipeline | Not built. It is what [once gave 429 to every steady pipeline](bugs/steady-pipeline-gets-429-for-every-put-and-delete-after-9-s.md) after 9 s. |
| Stop reading as before, and refuse the writes ahead | Not built. A pipeline that is a little too deep would lose its head, and not its excess. |
| Never stop: refuse what does not fit, and close once even the refusals do not | Built first. In the tester's case it read and threw away 240 MB in 25 s, for 2,431 puts, while the node could store none. |
| **Read on, refuse the excess up to a limit, and then stop and refuse the writes ahead** | Chosen. The same case sent 528 puts. Of 499 deleted documents none came back, and none of 522 with the default timeout. Every request got an answer. |

## The rules

1. A put, a delete or a bulk is stored only while its socket is being read, and after all that had reached it has been.
2. So the node reads on behind one. It keeps 8 MiB, and refuses the next 32 MiB in their turn. Requests are dated as they are read, and nothing has to be inferred.
3. Whatever does hold a pipeline up (a pause, a stop, a cut) is added to the silence of every later request. That is an upper bound on what the node has cost it. Only time spent waiting between two requests pays it back, one second for one.

A takedown is harmless however late, so a pipeline of them still waits in the socket, at any depth.

`Backlog`, `Refill`, their four constants and the reading ahead on a timer are gone. The two bytes that are sent ahead of an answer stay. After a pause the close may still be at the sender, behind megabytes, and only a reset shows it at once.

## The cost

- A pipeline that is deeper than the manual's 1,000 requests and 2 MiB gets 429s where it used to wait. Of 30 bulks of 10,000 documents sent at once to a node with a heap of 512 MB, 12 were stored, and all 30 before. A client that floods without end stores next to nothing.
- After a pause of 30 s, a connection that pipelines gets 429 for single puts for 21 s more, or until it reconnects. Any other connection does for 2 s.

## Not covered

A sender that only half closes, or only ends TLS, while its own buffers still hold requests. That hang-up has not reached the node, and only the limit on silence guards against it.
