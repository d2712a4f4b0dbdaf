# A controller that stopped cleanly rejoins while another is away

**The problem.** A controller that starts [trusts no disk](controllers-old-disks.md), and of three it asks both others. With one zone away, a restart of a second controller failed all 217 writes of a drill until the absent one was replaced.

**The design.** On SIGTERM it hands the lead on if a majority is left, closes its log, and leaves its term and the end of what it has flushed with one other voter, which keeps that in memory (`Parting`, `Farewells`). The keeper tells it to the first later life that asks. That life takes it as its floor, whatever its disk holds, and needs no other answer.

The danger is a farewell that outlives a life which has promised more. Of three voters, no life takes part without the keeper's answer, so the keeper sees each one. These were decided by argument:

| option | verdict |
| --- | --- |
| Leave it with every live node, as first proposed | Unsafe. One life uses B's copy, commits with B, and crashes onto an old disk. The next uses C's. |
| Leave it with a majority of all nodes, and ask a majority | Sound if they store it, but a second quorum protocol, over a list that changes. |
| **One keeper** | Chosen. It is of no use if the keeper is the one that goes away meanwhile, or restarts. |
| The same among five | Unsafe, since a life can be admitted by the three others. Five need it only with two away. A farewell also ends with any entry that names voters, which every election makes. |
| Send it unasked | One that the network held could arrive after the next life. So it carries a token, which any other life's question replaces. |

Writing it showed that a closing leader goes on counting its own flush toward a commit, after `Session.close` had read how far that was. It now looks again afterwards.

**What it does not cover.** Writes that need a mark fail while two of three are down, so `may-stop` still gives no leave. After a crash the controller waits for both others, as before. A stop takes up to 2 s longer.

**Tests.** `FarewellsTest` holds 200 random runs of stops, crashes, old disks and held messages to a record of all promises. `DisksTest` restarts two controllers in turn on real Ratis, one on an empty disk. The mutants are `farewell-*`.

On real processes under a recording load, with one controller and one data node killed, eight clean stops onto empty, old and whole disks each ended with writes going on, 3 to 8 s after the start. No answer was wrong.

The checker's `promises-with-changes` fails for any write that misses its 2 s during a hand-over, which starved cores alone have caused. So it runs last on cores of its own, like the other tests of real deadlines. Its limits, load and seed are as before. On eight cores it took 276 s, and none of the planned work cost a write or an answer. [A second run](cheaper-checks.md#a-second-pass) holds the same work to the other promises on busy cores.
