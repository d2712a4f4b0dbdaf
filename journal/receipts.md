# A receipt is the body of its takedown, and a repeat settles the first

## The problem

A receipt must be as durable as its takedown, and must keep its first facts. The receipt was already
the takedown's body, but a repeated takedown was a full write with a higher stamp. So a retry, or a
docket sent twice, replaced the time, the reason and the author.

## Options

These were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| Receipts in the controllers' log. | Two writes that can part ways, and takedowns would stop with the controllers. |
| Among takedowns, the lowest stamp wins. | No extra step. But one that got a 504 and arrives late would replace a receipt that was already acknowledged. |
| Read first in the HTTP layer. | One more round trip for every takedown. |
| The survey sees a takedown: settle that one, and acknowledge with its receipt. | Chosen. It is the step that a 410 already takes, and a first takedown costs what it did. |

Two first takedowns that overlap still both succeed, and the higher stamp stands. Choosing one before
answering would take consensus for each id.

`erased` is added by a second takedown with external version 1, which outranks the first. So it is
replicated, exported and backed up by what already existed.

## What the simulation said

It failed 11 of its first 86 seeds, because its oracle held that each takedown makes a version of its
own. The oracle now demands more: a repeat must return a version and receipt that another takedown
made, and a takedown that begins after one is safe may never replace the receipt. 30,000 seeds pass.

## Details of the behaviour

If two first takedowns of an id overlap, each may get its own receipt, and one is kept. A 404's `live` is null if an index of the lineage cannot be read.

For a deleted index, the receipts of its whole lineage wait for an absent holder, or those of others too if its record is gone. While a returning disk may have the text, older receipts may show `erased` as null again. A running node that is drained, or loses its `data` role, clears its own disk, but for what an override left out.
