# Null `mappings` or `aliases` drop those of the index template

**Open. Found by** the clients' tester, a model. Its case is `null-mappings-or-aliases-drop-those-of-the-index-template`. No fix has been tried.

**How it shows.** An index that is created with `{"mappings": null, "aliases": null}` has no field and no alias of its template.

**Cause, as read.** `IndexTemplate.treeOf` keeps null members, and `merge` lets them replace the template's.

**Test.** None yet.
