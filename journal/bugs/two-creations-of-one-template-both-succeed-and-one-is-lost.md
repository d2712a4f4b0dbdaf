# Two creations of one template both succeeded, and one was lost

**Found by** the clients' tester, a model. Its case is `two-creations-of-one-template-both-succeed-and-one-is-lost`.

**How it showed.** Three coordinators got different templates of one name at once, with `create=true`, and all answered 200.

**Cause.** `TemplateApi.put` checked its own copy of the catalog, and then sent a command with no condition.

**Fix.** The command holds a digest of the templates that were checked. If they have changed, the controllers reject it, and `TemplateEdit` checks again. Deletions go the same way. It holds from feature version 5 on.

**Test.** `TemplatesTest.oneOfSeveralRivalChangesSucceeds`.
