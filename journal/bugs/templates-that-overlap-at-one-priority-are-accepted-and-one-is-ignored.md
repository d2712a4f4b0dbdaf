# Of two templates that overlapped at one priority, one was ignored

**Found by** the clients' tester, a model. Its case is `templates-that-overlap-at-one-priority-are-accepted-and-one-is-ignored`.

**How it showed.** `logs-*` and `*-2024` both got 200, and `logs-2024` got only one of them. A pattern with a comma was accepted too, and fitted nothing.

**Cause.** `IndexTemplate.applyTo` took any template of the highest priority, and nothing checked the characters of a pattern.

**Fix.** An index on which two templates tie is refused, with their names, and so is a pattern that no name can fit. Refusing the second template would have missed the pairs that are stored already. It would also have broken pairs such as `logs-*` and `*-audit`, which OpenSearch accepts, and which may never meet.

**Test.** `TemplatesTest.noIndexIsCreatedOnWhichTwoTemplatesTie` and `aPatternThatNoNameFitsIsRefused`. They replace an expected failure that wanted the second template refused.
