# An index's own dynamic template drops those of its index template

**Open. Found by** an outside tester, a model. Its case is `an-indexs-own-dynamic-template-drops-those-of-its-index-template`. No fix has been tried.

**How it shows.** The index template makes `fee*` a `double`, and the index adds an unrelated dynamic template. Fees of 10, 2.75 and 0.5 then sum to 12.

**Cause, as read.** `IndexTemplate.merge` replaces arrays, where `dynamic_templates` should be merged by name.

**Test.** `OpenBugsTest.dynamicTemplatesAreMergedByName`, which is expected to fail.
