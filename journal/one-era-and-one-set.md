# One era and one set of controllers

## The problem

A loss can go back to a set of controllers that shares no node with the lost one. No call of Raft then tells the lost ones, and [they led again](bugs/controllers-that-return-after-accept-loss-lead-again-and-show-taken-down-documents.md). And a node went by its settings, its stored set or its state, depending on which part of it asked.

## The design

- A controller that any node shows a later era is no longer admitted (`Readmission.standDown`).
- A node drops every reply of an earlier era than it has heard of, and answers such a referral with a heartbeat, which shows the later one. It stores an era before it exits for it.
- After a loss the leader refers silent members even if the set is the founders', and does so during the recovery too.
- A replica takes no evidence from before its group's epoch.
- `Link` is the one idea of who the controllers are. The network's refusals and introductions, the gossip of revocations, the recall and the status all ask it.

## Options

| option | verdict |
| --- | --- |
| The outlived controller sets its log aside | After two losses with the clock set back, the only real controllers have the lower era. Standing down keeps their log, and another `accept-loss` goes above the era that the node showed. |
| An era in the evidence | Bytes in every search. A loss begins an epoch in every group already. |
| A node with no state gives `accept-loss` to every controller that answers | Two sets might both go on, in one era. It goes to the set that the node believes in, and to the others only if none of those answers, or if they are [voters that all of it goes by](going-on-from-a-retired-log.md). |

Two wrong guesses, both shown by `RandomLossesTest`, whose returning controllers never stand down. We thought that the recovery need not refer anybody, and nodes then joined the returning controllers while it waited for them. And we thought that a node could exit at once: in 1 of 100 seeds it joined the old controllers again at each start.

## What it does not cover

Nodes that have heard only of the old era go on with its controllers, until some link to the new ones works.

## Cost

A proof of freshness looks at the node's groups that have had an override, which is none in most clusters. A search whose evidence was read just before an `override trust` is declined and asked again.
