# A rolling restart left every node cold

**Found by** a developer, a model, [in a benchmark](../admission-aim.md#real-processes): 63% of searches were good at half of goodput.

**Cause.** The manual says to wait for green health, and health was green as soon as a node was ready. A node of one core then still compiles for a minute or more. Its warm peers carry its share, until the last of them is stopped.

**Fix.** `ColdStart` keeps health yellow while a new node is searched, works for a quarter of its cores, uses 60% of them with its compilers, and has a backlog to compile. That ends for good once any of these does, or after 5 minutes. A longer warm-up [does not help](../compiling.md#ready), since only real searches reach most of the code.

Three nodes of one core, 20,000 documents, and 300 *pages* a second, of about 600 that they can serve. Each column is one run on a shared machine.

| | before | after |
| --- | --- | --- |
| From ready to green | 0 s | 80, 36 and 45 s |
| Good, in each 10 s of the second node's restart | 99.9 to 100% | 100% |
| The same for the third | **48 to 70%** | 100% |

The second run was only 94.3% good as a whole. It missed 5 to 65% in its first minute, from before any node was stopped until the first was back. Its cluster had had 110 s of load, and the first run's about 150 s and a rest, so it was probably still cold. We did not repeat it.

**Cost.** A rolling restart under load takes about twice as long. An idle node with cores of its own can stay yellow through its rehearsal, and for 2 s more.

**Limit.** A coordinator with no data gets searches only once its balancer has seen it ready. If that takes over 2 s, it is not waited for.

**Test.** `ColdStartTest` has the rule. No test restarts real nodes at half of their capacity.
