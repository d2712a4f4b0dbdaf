# A layout that shows the design

**Problem.** At `6880e6d3`, twenty modules and two folders of scripts shared the top level, and `engine` had 29,400 of the
product's lines. `security` depended on the whole API for six types of the server. "Survey" meant a count of
terms, a read of versions and a restarted controller's question, and "census" both a count of words and the nodes' quotas.

**Choice.** Four groups: `server`, `clients`, `verify` and `perf`. The engine split along the imports that it already had,
so no class changed its visibility.

| was | is |
| --- | --- |
| `engine`: `io`, `analysis`, `segment`, `format`, `buffer` | `server/index` |
| `engine`: `store` | `server/store` |
| `engine`: `search`, `account`, `match`, `highlight` | `server/search` |
| `engine`: `NodeIndex`, and the tests of a whole index | `server/engine` |
| `http`: `server` | `server/http` |
| `http`: the routes | `server/api` |
| `cli`, `client` | `clients/cli`, `clients/java` |
| `bench`, `microbench` | `perf/driver`, `perf/micro` |
| `benchmarks/`, and `bin/*-benchmark` | `perf/scripts` |

"Survey" now means only the count of a query's terms, and "census" only the count of the common words.
A write's first round trip is its *version round*.

| was | is |
| --- | --- |
| `Errand` | `DocumentCall` |
| `Surveying` | `VersionRound` |
| `Storing` | `StoreRound` |
| `Settling` | `ReadRepair` |
| `Shelving` | `ShardReconciler` |
| `Pooling` | `HandOverReporter` |
| `Overdraft` | `ErasureRoomClaim` |
| `Testimony` | `RecoveryProof` |
| `Local` | `ReplicaContext` |
| `Surroundings` | `ReplicaEnvironment` |
| `Conversation` | `PullSteps` |
| `Triage` | `PullShardChooser` |
| `Room` | `PullRoom` |
| `Patience` | `SourcePatience` |
| `Seating` | `NodeSeats` |
| `Beat` | `BatchTimer` |
| `Knowledge` | `CopyClaims` |
| `Survey` | `ReadmissionMessage` |
| `Census` | `NodeQuotas` |
| `Picture` | `PlannedPlacement` |
| `Doorkeeper` | `CallGate` |
| `Vetting` | `FloorRefusals` |
| `Convalescence` | `HealingCheck` |
| `Archive` | `CollectionSpec` |
| `ArchiveOptions` | `CollectionOptions` |
| `Request.Survey`, `Reply.Surveyed` | `Request.ReadVersions`, `Reply.VersionsRead` |

**Not chosen.**

- Dropping `engine`. `search` could hold `NodeIndex`, but then each change of the ranker would wait for the slow tests of disks and heaps.
- A test jar of `index` for `TestSegments`. The launcher builds with `maven.test.skip`, under which Maven makes no test jar and still resolves it.
  So the four tests of `index` and `store` that rank their segments are in `search`, in their subjects' packages.
- Renaming the client's and the driver's packages and artifacts. Programs import `quillstone.client`.
