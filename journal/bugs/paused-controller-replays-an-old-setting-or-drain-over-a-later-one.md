# A paused controller replayed operators' old commands

Cases: `paused-controller-replays-an-old-setting-or-drain-over-a-later-one`, found by the tester of the
project's history, and `old-override-trust-strikes-again-and-revives-a-later-takedown`, found by the
tester of leads. Both are models.

**How it showed.** A follower that woke from a pause undid a later setting and a cancelled drain. An
old `override trust` struck in a later fault, and a taken-down document came back.

**Cause.** A slow command is sent to every controller, and a follower passes it on whenever it reads
it. `Configure`, `Drain` and `Trust` had no precondition.

**Fix.** Such an order carries the position of a read made for it, and `Decisions` refuses it if another
has been carried out since. A copy gets the first one's answer, and a sender that was overtaken reads
and sends again within its 5 s. `Trust` also names the revision that the operator saw, since one that
timed out could otherwise land in a later fault with no command in between. Stored entries have neither
field, and replay as before. Both are used from feature version 2, so not during a rolling upgrade.

`accept-loss` had the same fault, by reading: a paused controller would consent to a loss for which its
log was not at hand. It now goes only to those that answer, with a stamp of their own clock that is good
for 5 s, and a consent ends once the log has moved on. `override wiped` has a serial already, and the
commands of a restore only ever move it forward.

A paused *coordinator* could do the same, by reading: it would make its read only when it woke. So once
the precondition is fixed, it checks that the client is still connected and has waited under 9 s.

The suspicion that a drain counts dead nodes among the three that must stay is true, and harmless: the
replicas stay where they are and the status says so (`PlannerTest`).

**Cost.** One read before each command. Commands that are given at the same moment take turns.
`accept-loss` takes 1.5 s more when a controller is away.

**Tests.** `OperatorTest`, and `OldCommands` in the simulation, which delivers every drain and setting
again at the end of a run. The random runs give no overrides.
