# Users' text in logs

The slow-query log kept a sealed name after its receipt said `erased`. Exceptions can do the same:
Jackson, Lucene and `Long.parseLong` all quote their input.

| option | verdict |
| --- | --- |
| Erase from logs too | They have been shipped elsewhere by then. |
| Log a hash of each word | Anyone who suspects a name can test it. |
| Fix each message that quotes text | Most are in libraries, and the next one is a new leak. |
| Drop every exception's message | "No space left on device" is what an operator needs most. |
| Keep messages only of kinds known not to quote input, in the log's one layout | Chosen. A new kind is withheld until someone lists it in `RedactedFailure`. |

A wrapper repeats its cause's message, so a message is kept only if all its causes' are. The layout
cannot help a statement that turns the exception into a string itself, so those call
`RedactedFailure.describe`. The controllers' statements do not, as no document or query reaches them.
