# A search with less time than a beat was answered late

**Found by** the simulation, when it first ran with a beat. Its workload then stopped drawing timeouts below the beat's period.

| cause | fix | test |
| --- | --- | --- |
| Searches, small writes and `GET`s reached their loops only at each beat, of up to 20 ms, and had no timer until then. | One with less time than three beats goes at once. | `BeatTest.aQueryWithLessTimeThanABeatIsAnsweredWithinIt`, and `SeedsTest`, which draws timeouts from 2 ms again |
| On a real node the request lay unread until the beat, which the simulation does not show. | Sockets are read every 5 ms, and at once for 10 s after a request has named under 20 ms. | `SocketBeatTest`, two tests |
| A search that needed a worker waited 20 ms for one, whatever its timeout. | It waits 5 ms. | |

**What is left.** Nothing tells a request's timeout before it is read, so the first with under 5 ms can be late by the difference. The kernel dates an arrival no more finely than that anyway.

**Cost.** A busy client thread wakes up to three more times in a beat. One client with short timeouts makes a node read every request singly, which cost about a seventh more on those threads before the beat. A large search with a timeout under 20 ms can get 429 where it got an empty partial answer.
