# Reading the marks past a lost leader's last entry

A leader that was cut off stalled the read in 74 of 130 trials. Its followers held an entry that they did not know to be committed, and only an election could settle that.
Queries then used the proof by a peer, which fails wherever a rack is down and one more replica pauses.

| option | effect |
| --- | --- |
| Fewer entries | Done too: reports make 4 a second, not 500. But pauses make marks, so an entry is often in flight just when it matters. |
| Quicker elections | A timeout under 200 ms would depose leaders that merely pause. |
| **Take the marks of unapplied entries as well** | Chosen |

A controller decodes the entries between what it has applied and its bound. If they hold nothing but marks, clearings and reports, it sends their marks,
and its applied index stands in for its bound. Every committed entry is with one member of any majority, so it is in the state or among those marks.
A mark that never commits costs its replica one pull. A clearing counts only once it is applied. Any other command, such as a change of seat, makes the read wait as before.

We did not apply the entries to a scratch ledger. That would have covered every command, but controllers of different terms would then offer different states, which cannot be merged.

`LeadershipTest` shows it on Ratis: with an undecided entry and no leader, the marks are read while a full read times out.
In the simulation controllers hear of entries before they apply them, and the patch `unapplied-marks-are-dropped` removes the rule.
Random seeds had not caught it after some minutes, so a script in `WideClusterTest` does.
Its log never holds an entry that is later lost, so that case rests on the argument above.
The 130 trials were not repeated.
