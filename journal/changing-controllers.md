# A set of controllers that can change

## The problem

Three controllers could never become five, or get other names, short of a restore. In an operator's drill, run by a model, one of three zones was away, and restarting another controller failed all 217 writes until the absent one had been replaced by hand.

Raft's own change of members is not enough. Every search reads the marks from a majority, with no leader. And a controller that starts trusts no disk, so it asks a majority of the others what it may have forgotten. Both must ask the right set, and either may know only an old one.

## The design

**The voters gain or lose one at a time.** Any majority of one set then meets any majority of the next. The operator's command only records what is wanted, and the leader's `Succession` takes the steps.

- **A read** ends with a majority of the voters of the very state that it gives (`Reads`). If anything later was committed, so was the entry just after that state, and by those voters or by one more or less. One of the answers then has it. When the state gets other voters, the reads under way begin again. A read sends and waits for exactly what it did before.
- **A controller that starts** goes by the voters of the best log among the answers, and needs a majority of those without itself (`Readmission`). The argument is the same, for the first entry that this log lacks. It cannot go by the ledger, since after a cold start nobody has applied anything.
- **Finding them** is apart from safety. Nodes store the addresses, the leader calls members that are silent, and any node with the role refers a newcomer.

## Options

| option | verdict |
| --- | --- |
| One joint change from the old set to the new, with the latest set in every answer to a read, as first proposed | Not built, after reading Ratis 3.3.0. A new leader's first entry drops the old half of a joint configuration, committed or not (`LeaderStateImpl.StartupLogEntry`). With sets whose majorities do not meet, two leaders could then commit. And a server that is in only one half does not vote after a restart. |
| End the old group with a last entry, and start a new one from its snapshot | Each group would be fixed, and `Readmission` unchanged. But no mark is committed or read in between, and the new group needs all its members, like any cold start. |
| **Single steps** | Chosen. Ratis still writes a joint entry for each, but dropping its old half is then harmless. A first draft announced each step in the ledger beforehand. The argument above made that needless. |
| A removed controller exits, and its name is never used again, as first proposed | Most controllers also hold data, so a change would have been a loss of replicas. It stays as a spare that is never chosen by itself. |

## What Ratis needed

- It keeps the voters in a file that it does not sync, and goes on without it if it cannot be read. `VoterEntries` removes that at each start. The voters come from the ledger's snapshot and the log.
- **It forgets voters that its log has.** A follower notes the voters of new entries, then cuts off the old ones that conflict, and drops all voters from there on. It also drops later voters when it is sent entries again. `CallGate` keeps it from both. We had guarded only against a third way, after a snapshot, by opening the log again if Ratis's voters differ from the applied ones. That guard fired in tests that had no snapshot, and one change in 140 hung. Our first guess was the entries that are sent again, and mending that left the guard firing.
- A server gives no vote to a candidate that it does not know. So two empty disks with old settings could not elect the third. One that is behind and hears no leader opens its log again with the voters of the best log. Voters that are ahead of a log are safe, since the step before them is committed.
- A leader that removes itself closes its log, and the others wait for their timers. So it hands the lead on first.

A hole that only a second reading found: a read of the marks passes over entries that a controller has not applied, and Ratis's own entries looked empty. Two steps in such a tail would have hidden marks that the new voters had committed. So `Consensus.entryAt` gives no entry that begins a step.

A wrong guess: that the leader could refer nodes by its own node's state. After a cold start with old settings, that node has not joined either. It goes by the ledger.

A hang that a drill found: a controller that starts keeps each other's lowest answer, and only a founder may go by empty logs. So a spare that started beside the founders, and heard them before their first entry, never got a floor, and no change that named it ended. It now takes a later answer in place of an empty one, which is safe since any answer will do.

## What it does not cover

- As before, a majority of one set with old or empty disks is beyond the promises. That now includes a former set: if its retired members are wiped and started with the role, while another of it has a disk from before the change, a coordinator that has heard nothing since may read from them.
- A spare needs a leader. With one of three away and no spare yet seated, another that has crashed still waits. One that [stopped cleanly](clean-stops.md) does not.
- A voter that was cut off through several steps, and was not restarted, gives no vote to controllers that it has not heard of until a leader has reached it.
- A sole controller cannot be changed, since [one old disk would be a former majority](bugs/a-former-sole-controller-trusts-its-old-disk.md).
- `accept-loss` from a copy that is older than a change needs a majority of that copy's voters, if only on empty folders, and goes back to that set. See [one era and one set](one-era-and-one-set.md).

## Tests

| test | what |
| --- | --- |
| `ChangingControllersTest` | The real reads and leader over the simulation's model of the log, with a coordinator that is paused or hears only some controllers |
| `ReadmissionTest` | Disks from before a change |
| `ChangingSetTest` | Real Ratis, with a cut, a stall, a restart, an old disk or an empty one in the middle of each change. With `-Dseeds=40`, 200 changes passed. |
| `PlannedChangesTest`, and the checker's `change_controllers` and `spare_takes_over` | Real processes |

Under the checker's load, with six nodes on four shared cores, three controllers became five, three others and the first three again. None of 1,082 writes failed, and their p99 was 161 ms. One of 4,420 searches was partial, in a request that took 205 ms.

We looked for a stall in the protocol, and found none. Through nine changes on real Ratis in one process, with the marks read every millisecond, the slowest read took 39 ms, against 49 ms before the first change. A command waited up to 233 ms, when the lead was handed on. The checker's partial answers go with a lack of cores: on four that others shared, 12% were partial during a change, and 9% just before it, while three spares' JVMs started. None of the 938 searches with 1.5 s was partial during it. That first answer's cause is inferred from this. So `PLANNED_WORK` fails a run for any write and for those searches, and `ChangingControllersTest` holds every search to 250 ms of simulated time.

One run of that check failed in its rollout: just after the leader had stopped, writes stalled for 1.7 s, and four items of one bulk got 500. The machine was overloaded, and the cause was not found. A stopping leader has handed the lead on only since then.

The read of the marks was timed beside release 0.5: three nodes each, by turns on four busy cores, in six rounds of 500 searches. The median of `control_reads_seconds` was 663 µs (484 to 1,111) against 632 (546 to 929), so no difference showed.

Ratis gives up its sender to a newcomer that takes no entries, and makes another at each try. `Progress` took twenty of those for a log that cannot be read, and the leader reopened it every 16 s. A sender whose last call got no answer is no longer counted.

The mutants are `read-keeps-former-voters`, `voters-change-at-once`, `readmission-asks-its-own-voters` and `spare-founds-on-empty-disks`.
