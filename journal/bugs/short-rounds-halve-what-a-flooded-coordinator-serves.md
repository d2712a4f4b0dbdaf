# Short rounds halved what a flooded coordinator served

**Found by** a tester of fixes, a model, who was asked whether [the fixes of late answers](answers-wait-behind-a-flood-and-a-collection.md) had made more of them late. They had not.

**How it showed.** A coordinator of two cores got 30,000 searches a second, in [the recorded set-up](../runs/overload.md#late-answers). Each of these runs had a new cluster and two floods of 10 s. The first two builds took turns, and the third came later.

| build | late in each flood | slowest | late 200s | complete, a second |
| --- | --- | --- | --- | --- |
| `059159c9` | 2,448; 29,523; 11,423; 15,413; 7,471; 6,645 | 895 ms | about 7,900 | 3,500 |
| `96575fc1` | 7,685; 8,305; 0; 17,500; 26,591; 0 | 439 ms | 0 | 1,900 |
| with this fix | 928; 0; 0; 6,353 | 350 ms | 501 | 7,300 |

Three coordinators of one cluster then took turns at five floods of 8 s each. `059159c9` had 47,907 late and completed 6,600 a second, `96575fc1` 41,646 and 3,600, and the same with two threads 3 and 11,900.

**Cause.** The one thread for clients was busy for over nine tenths of the time, and most refusals were for waiting in the socket, while the coordinator's other core had time to spare.
Why that thread served fewer than at `059159c9` is not settled. The short rounds are the likeliest cause, but three floods each with rounds of 32, 256 and 4,096 sockets differed by less than their noise.

**Fix.** A node without data has two such threads if it has two or three cores.

**What is left.** Other nodes have as many threads as before. Once those are saturated they may still serve fewer searches than `059159c9` did, which was not measured.

**Test.** `ClientThreadsTest` checks only the number of threads. The effect was shown by the runs above.
