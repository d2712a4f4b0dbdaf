# Going on from a retired controller's log

## The problem

A controller that starts votes only for a log that reaches the best that it has heard of. After a loss, [that may be a retired controller's](bugs/accept-loss-never-ends-if-a-retired-controller-has-a-later-log.md), which could not lead.

## The design

- **A log that ends in the middle of the step that drops its holder is opened again with the voters from before the step.** It then stands like a log that lacks that entry, and its first entry undoes the step. That is safe with no loss too: if the step's end was committed, every majority of the earlier voters has a longer log. In a working cluster the leader tells it that it is no voter.
- A controller asks for no vote while it goes by other voters than its log has, and it tells the others its log's own.
- **The order goes beyond the set that the node believes in only to voters that all of those go by** (`LossOrder`). They are then one group, which can have one leader.
- **An accepted loss is bound to the voters of one log, which is not empty and names its holder.** If no log of those voters is at hand any more, the controllers wait, and status advises the override again.
- Each answer to the order says whom its sender would vote for (`Prospect`). The command repeats the order for a few seconds while nobody would win, and then fails.
- While the catalog is recovered, followers too refer the nodes to the voters.
- A retired controller keeps asking, slowly, and a controller asks any that the others hear. So the outcome does not depend on who was restarted.

## Options

| option | verdict |
| --- | --- |
| Only send the order further | Tried first. Its unit tests passed, and the case failed in both forms. |
| After the order, count only logs whose holders got it | It throws away the best log, and leaves no way if that is the only one. |
| Let a controller take over the order from another's answer | Not built. An override could then act long after it was given, on another fault. |
| Let the floor and the voters fall to the next log when the holder goes silent | Part of the first try. Controllers that got the order but are no voters of the best log would go on by themselves at any later cut, beside those that had gone on. |
| Have the command wait for a leader | The node that serves it exits when it hears of one. |

Two wrong guesses. We took the missing advice in the plain case for a fault of the first try, and it was [a bug of its own](bugs/old-controllers-go-on-without-an-index-of-the-last-two-seconds.md). And the test on real Ratis passed while real processes still hung, since in one process every node can reach every other without an address.

## What it does not cover

- If the only log is a newcomer's copy that does not name it yet, status asks for a restored folder.
- The command reaches a retired controller only if its node has that address. Otherwise it fails, and says to run it there.
