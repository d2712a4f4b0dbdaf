# Two creations of one template both succeed, and one is lost

**Open. Found by** the clients' tester, a model. Its case is `two-creations-of-one-template-both-succeed-and-one-is-lost`. No fix has been tried.

**How it shows.** Three coordinators get different templates of one name at once, with `create=true`. Two or three answered 200 in each of 10 rounds.

**Cause, as read.** `TemplateApi.put` checks its own copy of the catalog, and then sends `keepTemplate` with no condition.

**Test.** None yet.
