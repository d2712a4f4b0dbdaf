# A clock for the HTTP server's tests

## The problem

The server's rules are about seconds of silence, so its tests slept: 195 s for the API's module, on three cores. They also raced those sleeps against real timers, and a busy machine looked to the server like the pause that a test had not asked for.

## The options

| option | verdict |
| --- | --- |
| Netty's `EmbeddedChannel` | It has no socket, and most of these rules are about what lies in one. |
| A clock and a scheduler of our own | Netty's idle handler, and the timers of the routes, would still go by the system. |
| A real clock that tests can skip forward | Quick, but a slow machine would still add its own seconds. |
| **Real sockets on an event loop whose `Ticker` stands still** | Chosen. The server reads its time from its loops, so every timer follows, and a node runs the same code on the system's ticker. |

Three things in Netty needed care. A timer that is due when another thread sets it runs as a plain task, so waiting for one showed no round of the loop, and now and then the server saw a pause that no test had made. Its loop works out how long to sleep from the system's time, whatever the ticker, and so spins unless `delayNanos` is overridden. And it never finishes shutting down while no time passes.

## What stays in real time

What the kernel or the network times: when bytes arrived (`ArrivalClockTest`, and one test of `SearchApiTest`), a reader that is slow or has stopped (`LargeResponseTest`, and one test of `SlowClientTest`), and the wait for a reset. `LargeResponseTest` also times the writing of answers, and one test of large queries retries until they have been parsed in time. `EarlyAnswerOverTlsTest` has a real early answer.

`quickRefusal` allowed 200 ms of processor time. It now allows what a fixed chain of 300 million operations takes, which was 95 ms, in the best of three tries. The costliest refusal took 46 ms at its first.

## The result

| test | seconds before | after, with the start of its JVM |
| --- | --- | --- |
| `HangUpTest` | 65 | 4 |
| `PipelinedWriteTest` | 33 | 11 |
| `SlowClientTest` | 32 | 6 |
| `LanesTest` | 16 | 6 |
| `SlowWriteTest` | 14 | 2 |

With all timers on one exact clock, a test found a fault at once. A body that had waited for room for a whole stall was dropped if the stall's timer fell between getting the room and the next read. A client whose bytes lie unread now never counts as stalled.
