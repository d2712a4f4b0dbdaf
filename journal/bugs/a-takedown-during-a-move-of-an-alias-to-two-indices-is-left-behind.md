# A takedown during a move of an alias to two indices is left behind

**Found by** a tester, a model. Case: `a-takedown-during-a-move-of-an-alias-to-two-indices-is-left-behind`.

**How it showed.** An alias moved to two reloads while an id was taken down through it. Both got 200, and the alias showed the id.

**Cause.** Such a move joins nothing, and is allowed only if the old lineage has no takedown. Nothing held that true between the listing and the command.

**Fix.** The move records a parting, which begins a view, and lists again. A takedown that finds the parting ends it, so the move begins anew and is refused. One that finds the alias gone gets 500 (`PartingGate`).

**Test.** `AliasMoveTakedownsTest.aMoveToTwoLineagesAndATakedownNeverBothSucceed`.

**Cost.** Two more commands and a listing for such a move. A takedown during one needs the controllers. A takedown that got 500, and is on an absent replica alone, does not stop the move.
