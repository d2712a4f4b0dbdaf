# `accept-loss` forgot an index that only newer nodes had stored

**Found by** a tester, a model. The case is `accept-loss-forgets-an-index-that-only-newer-nodes-stored`.

Three new nodes got an index while the old three were down. After the loss the old three spoke first, and the index and its takedown were gone.

**Cause.** The recovery counted in groups that share no node with those that had stored the change, and the new nodes then overwrote their files.

**Fix.** [A node's file is checked as it joins](../catalog-at-the-join.md). The controllers take it, or the node is refused.

**Test.** `RandomLossesTest`, and the mutant `late-catalog-is-overwritten`.

**Cost.** A node whose catalog conflicts needs a word from the operator.
