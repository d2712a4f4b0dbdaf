# The journal

One file for each decision: the problem, every option with its numbers, and the wrong guesses.
[bugs](bugs) has one for each kind of bug, and [runs](#runs) the records of measurements. An entry names classes and paths as they were when it was written,
and [the layout](layout.md) lists those that have changed since.
A bug's file that names no cost records none for that fix alone. [The fixes since `5c2822c0`](runs/cost-of-the-fixes.md) were timed together.

## Writes and replication

- [A routed index orders its versions by ballot](routed-order.md)
- [Hearing every replica](hearing-every-replica.md)
- [Only one write says `created`](exact-existence.md)
- [Routing is stored and checked](document-routing.md)
- [Catch up from a history on disk, not by comparing](history-on-disk.md)
- [Copy a replica as segments that its peers cut for it](cutting-segments-for-copies.md)
- [Writes without a leader](leaderless-writes.md)
- [Why there are no leases](leases.md)
- [Marks against the proof by a peer](marks-against-peer-proof.md)
- [Telling an old disk](old-disks.md)
- [Ordering writes against what an override left out](epochs.md)
- [Conditional writes without a leader](conditional-writes.md)
- [A noop is stored again under a ballot](final-noops.md)
- [Decided versions outlast a restart](decisions-outlast-a-restart.md)
- [Telling replicas what was acknowledged](acknowledgement-notices.md)
- [Which cursors a damaged log may keep](damaged-logs.md)
- [What a job relies on](what-a-job-relies-on.md)
- [Seeing a hang-up behind a pipeline](pipelined-writes.md)
- [What a client is told when a write's fate is unknown](unknown-outcomes.md)
- [Keeping the reserve for takedowns](full-disks.md)
- [What a single write costs](cost-of-a-write.md)
- [Trying to halve what a write costs a replica](halving-a-write.md)
- [Where a write's time went](write-latency.md)
- [What writes cost on a wide cluster](wide-writes.md)
- [Where a bulk load waits](bulk-loads.md)
- [One derived codec for every message and record](wire-format.md)
- [Testing an upgrade before there is a next release](rolling-upgrades.md)
- [A load outruns a starved replica](outrunning-a-replica.md)

## Controllers and membership

- [A node's stored catalog is checked as it joins](catalog-at-the-join.md)
- [Going on from a retired controller's log](going-on-from-a-retired-log.md)
- [One era and one set of controllers](one-era-and-one-set.md)
- [A set of controllers that can change](changing-controllers.md)
- [Holds, absent racks, and leave to stop](holds-and-rollouts.md)
- [Elect when somebody waits](election-on-demand.md)
- [The catalog outlives the controllers](kept-catalog.md)
- [Ratis over our own network, and what its source showed](ratis.md)
- [Health as metrics, sizes on request, and changes without a restart](seeing-trouble.md)
- [A restarted controller votes as if it remembered](controllers-old-disks.md)
- [Read the marks by asking a majority, not through the leader](linearizable-read.md)
- [Reading the marks past a lost leader's last entry](unapplied-marks.md)
- [A restart should cost only its own groups their proof](views-in-evidence.md)
- [Place shards in three rows, and plan moves from the ledger alone](placement.md)
- [Keeping clusters, and processes, apart](cluster-identity.md)
- [Room for collections, and for upgrades](collections-and-feature-version.md)
- [Collections, lineages and aliases](collections.md)
- [One resolver for lists of names](lists-of-names.md)
- [Mappings that grow](growing-mappings.md)
- [Reindexing under load](reindexing.md)
- [The record of copies](record-of-copies.md)
- [Pending joins](pending-joins.md)
- [Why five controllers formed no cluster of 975 nodes](thousand-nodes.md)
- [When a node starts to search, and how it stops](starting-and-stopping.md)
- [What a restart and a rebuild wait for](restarts-and-rebuilds.md)
- [A controller that stopped cleanly rejoins while another is away](clean-stops.md)

## The query path

- [One proof for a query, while the controllers are away](one-proof-for-a-query.md)
- [Standing in for a replica that is paused, behind or cut off](standing-in.md)
- [The margin before a deadline](the-margin.md)
- [The causes of misses](causes-of-misses.md)
- [What a query costs a coordinator's loop](cost-of-a-coordinators-loop.md)
- [One beat for a node](beat.md)
- [A table of all words](all-words.md)
- [Ask fewer nodes for each search](fewer-jobs.md)
- [The query path on ticks](ticks.md)
- [Pace batches by the cost of messages](batches-and-relays.md)
- [Hedge a shard against its own query, and keep rerouting apart](hedging.md)
- [Route by one estimate of the wait, and spare a leaf that is behind](routing.md)
- [Take turns off a query's path](fewer-turns.md)
- [What slow shards cost one machine](slow-shards.md)
- [Hedging in the client](client-hedging.md)
- [Silence by chance](chance-silence.md)
- [Sick coordinators, and silence that is the cluster's](sick-coordinators.md)
- [Steer around starved coordinators and relays](starved-askers.md)
- [What a query costs the driver](cost-of-the-driver.md)
- [Guess a floor from a twentieth of the shards](pilot.md)
- [Guess how many hits a node holds, not the score floor](guessing-hits.md)
- [A table of common words](common-words.md)
- [Statistics of live documents only](live-statistics.md)
- [Titles and snippets](fetching-text.md)
- [Text only for the hits that win](text-for-winners.md)
- [What a query costs its coordinator](cost-of-a-request.md)
- [Longer rounds on a full machine](pace-of-a-full-machine.md)
- [Where a whole query's time goes](end-to-end-speed.md)
- [Why more machines gave less goodput](wide-clusters.md)
- [Choose each tick's leaves by price](prices.md)
- [Whose late answers they were](late-answers.md)
- [A core for each search thread](cores-for-searches.md)
- [A thousand machines](a-thousand-machines.md)

## Overload

- [Requests that multiply, and the price of analysis](requests-that-multiply.md)
- [Strict in a flood, and lenient in a fault](floods.md)
- [A coordinator's own loop is a queue](a-full-loop.md)
- [One window and one queue](one-rule-for-overload.md)
- [Ride out a pause: more places in the window, and shorter ticks](riding-out-a-pause.md)
- [Admit by a window, with a place to wait](admission-window.md)
- [Admit by a queue that stands, with one aim under any strain](admission-aim.md)
- [Shed by Little's law, once a queue stands](shedding.md)
- [Refuse a flood of costly searches at the leaves](costly-searches.md)
- [An overloaded leaf runs its stale searches last](the-survivor.md)
- [Why refusals came late](late-refusals.md)
- [Leads on lateness and health that were no bugs](leads-on-lateness-and-health.md)
- [Which thread serves a request, and what bounds its memory](http-threads-and-memory.md)
- [Large responses](large-responses.md)

## Ranking and result pages

- [`/s` and `/p` within the deadline](sentences-in-time.md)
- [Dates and ties on a node of a hundred shards](dates-and-ties-in-many-shards.md)
- [Facets that sites send](facets-that-sites-send.md)
- [Snippets under any analyzer](snippets-under-any-analyzer.md)
- [One index across a node's shards, where postings nominate and rows score](one-index-across-shards.md)
- [One matcher tree for general queries, rather than Lucene over the same documents](general-queries.md)
- [One matcher tree over windows of bits](matching-in-windows.md)
- [Ranking in passes from the shortest lists](ranking-in-passes.md)
- [Ordered shards, flat lists and more pairs](full-size-shards.md)
- [Sums in bytes, and why a search with no floor did not halve](sums-in-bytes.md)
- [Ties, totals, and what a ranking's fixed costs are](fixed-costs-of-ranking.md)
- [Long disjunctions](long-disjunctions.md)
- [Phrases without positions](phrases-without-positions.md)
- [Ranking waits for memory, so overlap the misses](overlapping-cache-misses.md)
- [What an ordinary ranked search costs](cost-of-a-search.md)
- [The sieve's ideas, one segment at a time, do not pay](unpacked-segments.md)
- [One table over the young segments](young-table.md)
- [Remembering the rankings of repeated queries](remembered-rankings.md)
- [What a hedge of a few shards costs a leaf](cost-of-a-hedge.md)
- [What a search costs between the dispatcher and the ranker](leaf-overhead.md)
- [Hunting for the worst queries](query-hunt.md)
- [Split a long search only on a quiet node](splitting-long-searches.md)
- [Counting and sending facets](counting-facets.md)
- [Result pages: filters, metrics, groups and score functions](result-pages.md)
- [Proximity: intervals, spans and legal connectors](proximity.md)
- [`more_like_this`, from three plain searches](more-like-this.md)
- [The clients' own tutorials, run unchanged](clients-tutorials.md)
- [Choose the snippets first, and cut only those](choosing-snippets.md)
- [What is left to gain inside the ranker](limits-of-the-ranker.md)
- [What a leaf's job costs, and why it stays so](cost-of-a-job.md)

## Storage and memory

- [Few large segments, and one rewrite for merging and erasure](few-large-segments.md)
- [What a segment stores for search](segment-format.md)
- [Lists and positions in the code of Elias and Fano](compact-postings.md)
- [One kind of segment file, one mask and one commit](segments-and-commits.md)
- [How large the derived segments are](segment-sizes.md)
- [Large segments on a roomy disk, split as it fills](splitting-segments.md)
- [Rewrites move positions in bulk, and keep a dictionary with its sample](rewriting-in-bulk.md)
- [Folds, merges and the files that they write](folds-and-files.md)
- [Recent changes instead of a refresh](recent-changes.md)
- [Saving the derived index's rows](saved-rows.md)
- [Short sources share compressed blocks](source-blocks.md)
- [Short sources have a dictionary of their segment](source-dictionaries.md)
- [What a bulk load costs](load-speed.md)
- [What a load may keep in the heap](heap-in-a-load.md)
- [A data node counts what it builds](a-data-node-counts-what-it-builds.md)
- [Searching with less memory than the files take](memory-cap.md)
- [What a stalled disk does to a mapped search](stalled-mapped-reads.md)
- [Searching memory that the node owns](owned-memory.md)
- [Staying alive and fast under a memory limit](index-larger-than-memory.md)
- [Forty million tombstones in a shard](years-of-tombstones.md)
- [Leads in the storage engine that were ruled out](storage-leads-ruled-out.md)
- [What the young documents cost a large node](cost-of-the-young.md)
- [Six million documents on a node](six-million-a-node.md)
- [One table of the heap, and one reserve](heap-account.md)

## Takedowns, backups and security

- [What a list, a backup or a standby covers](coverage.md)
- [One protocol for folders and buckets](backup-protocol.md)
- [Swaps that do not guess](swaps-that-do-not-guess.md)
- [Only one receipt of an id is ever acknowledged](one-receipt.md)
- [A closed receipt names the shards that it speaks for](stored-erasure.md)
- [Takedowns at a second site](standby.md)
- [Backups in a bucket](buckets.md)
- [Stores that ignore conditions](stores-that-ignore-conditions.md)
- [Telling a cluster from its clone](clones.md)
- [A restore stages its new takedowns, and joins them once](staged-takedowns.md)
- [A reindex is on record before its checks](announced-reindexes.md)
- [Receipts wait for a folder that a node has replaced](replaced-folders.md)
- [A receipt is the body of its takedown, and a repeat settles the first](receipts.md)
- [Finishing a takedown that has reached only part of its lineage](half-done-takedowns.md)
- [Receipts are signed when they are read](signed-receipts.md)
- [Each node erases alone, and a receipt waits for those that held its shard](erasure.md)
- [Erasure on the largest nodes](erasure-at-size.md)
- [Erasure rewrites segments, and old edits go within a day](rewriting-for-erasure.md)
- [Erasure renumbers a segment's lists, and still rewrites them](renumbering-for-erasure.md)
- [Lists of ids to take down](takedown-lists.md)
- [Back up writes, not files](backup.md)
- [A lineage has an identity, and backups carry it](lineage-identity.md)
- [Incremental backups compare versions, and lists of takedowns are sorted on disk](incremental-backups.md)
- [One authority for each cluster, and API keys by hash](security.md)
- [Revocations that spread](revocations.md)
- [Users' text in logs](text-in-logs.md)

## The API

- [One strict reading for whatever removes, hides or alerts](strict-reading.md)
- [The search box has a grammar](search-box-grammar.md)
- [Reads across a change between their steps](reads-across-changes.md)
- [A scroll lists its matches](scroll-lists.md)
- [Missing fields in jobs and aliases](missing-fields-in-jobs-and-aliases.md)
- [The third reading of analyzers](the-third-reading.md)
- [Where sentences end](sentence-ends.md)
- [Answering as OpenSearch does](opensearch-compatibility.md)
- [Search defaults, and fields that the mapping lacks](search-defaults-and-unmapped-fields.md)
- [Finding text as people type it](folded-text.md)
- [Analyzers that a mapping defines](custom-analyzers.md)
- [Stored analyzers keep their reading](stored-analyzers-keep-their-reading.md)
- [Paging by score while the statistics move](paging-by-score.md)
- [Keeping a part from passing for the whole](parts-and-wholes.md)
- [Fuzzy terms, and other clauses that depend on the whole collection](fuzzy-terms.md)
- [Scrolls and points in time without snapshots](walks-without-snapshots.md)
- [Years, wildcards, colons and ids in the search box](reading-the-search-box.md)
- [The console keeps its state in its address](console-state-in-the-address.md)
- [Percolation](percolation.md)
- [Options that archives send](options-that-archives-send.md)

## The JVM

- [What the compiler costs](compiling.md)
- [An idle node practises](practice.md)
- [Warming up](warming-up.md)
- [A compiler crash that took every replica at once](jit-crash.md)
- [What we assume of libraries and of the heap, and what was wrong](library-assumptions.md)

## Testing

- [Checks that share cores, on nodes that start cold](checks-that-share-cores.md)
- [A clock for the HTTP server's tests](http-test-clock.md)
- [Finding protocol bugs with a simulation](simulation.md)
- [An independent check of the promises](independent-checker.md)
- [The checker fails disks, hangs up and replays commands](checker-disk-errors-and-late-requests.md)
- [Checking lineages from outside](checking-lineages.md)
- [Random sequences of operators' requests](random-sequences.md)
- [Every promise, checked under faults](promises-checked.md)
- [Contradictions and warnings in the manual of `5c2822c0`](warnings-reread.md)
- [Promises that `5c2822c0` had weakened](weakened-promises.md)
- [Checking for the exact top 20 while writes stream in](auditing-answers.md)
- [Checks side by side, each on cores of its own](checks-side-by-side.md)
- [Mutants that name their tests](mutants-that-name-their-tests.md)
- [Fault tests on busy machines](tests-on-busy-machines.md)
- [The tests that changed with the work on the limits](changed-tests-at-the-limits.md)
- [Making loosened tests strict again](loosened-tests.md)
- [A layout that shows the design](layout.md)
- [Every parameter is read, or cannot change the result](parameters-checked.md)
- [Cheaper checks](cheaper-checks.md)

## Workloads and trials at scale

- [The standard workload](standard-workload.md)
- [The wide workload](wide-workload.md)
- [The baseline](baseline.md)
- [Compare builds at the same rates, and count the pauses](final-timings.md)
- [Service while nodes fail](availability-of-the-first-index.md)
- [Search features beside OpenSearch](features-of-the-first-index.md)
- [Long runs and backups with the first index](figures-of-the-first-index.md)
- [The new index and ticks on real machines](real-machines.md)
- [The peak on one-core machines](one-core-machines.md)
- [A tenth of the archive](a-tenth-of-the-archive.md)

## Runs

The records behind [the manual's figures](../docs/performance.md), and the older runs.

- [The peak through real faults, in width and in depth](runs/peak-through-real-faults.md)
- [Release 0.6 under real faults](runs/release-0.6-under-real-faults.md)
- [What the fixes since 0.6 cost](runs/cost-of-the-fixes-since-0.6.md)
- [Where the time goes](runs/where-the-time-goes.md)
- [1,000 machines](runs/thousand-machines.md)
- [The promises, checked on the way to release 0.6](runs/promises-checked.md)
- [Facets, 900 pages, alerts and result pages, against their targets](runs/archives-beside-opensearch.md)
- [Figures of earlier builds](runs/earlier-figures.md)
- [Cold nodes, and the cost of a query outside its search](runs/cold-nodes-and-overhead.md)
- [The yardstick](runs/yardstick.md)
- [One machine, after the heap's table](runs/one-machine-after-the-heaps-table.md)
- [One machine, after the work on the limits](runs/one-machine-after-the-limits.md)
- [One machine, with the beat and the table of all words](runs/one-machine-with-the-beat.md)
- [The promises, checked after the latest fixes](runs/last-check-of-the-promises.md)
- [The main job, before and after the fixes since `5c2822c0`](runs/cost-of-the-fixes.md)
- [The main job, before and after feature version 8](runs/cost-of-feature-version-8.md)
- [Goodput on one machine](runs/one-machine.md)
- [Goodput and faults on separate machines](runs/separate-machines.md)
- [Overload and late answers](runs/overload.md)
- [A collector with short pauses](runs/short-pauses.md)
- [Takedowns and searches beside a bulk load](runs/beside-a-load.md)
- [Ranking on one node](runs/ranking.md)
- [What a result page costs a node](runs/result-pages.md)
- [The store: loads, disk, memory and upkeep](runs/store.md)
- [Traffic on a wide cluster](runs/traffic.md)
- [Runs of the promise checker](runs/promise-checker.md)
- [A sweep of requests at several limits](runs/sweep-of-requests.md)
- [Campaigns of the simulation](runs/simulation.md)
