# Templates that overlap at one priority are accepted

**Open. Found by** the clients' tester, a model. Its case is `templates-that-overlap-at-one-priority-are-accepted-and-one-is-ignored`. No fix has been tried.

**How it shows.** `logs-*` and `*-2024` both get 200, and `logs-2024` gets only one of them. A pattern with a comma is accepted too, and fits nothing.

**Cause, as read.** `IndexTemplate.ties` tests one pattern against the other as if it were a name, and `parse` checks no characters.

**Test.** `OpenBugsTest.templatesThatCanTieAreRefused`, which is expected to fail.
