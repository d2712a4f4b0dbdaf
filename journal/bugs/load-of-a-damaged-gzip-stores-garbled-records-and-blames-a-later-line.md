# `load` of a damaged gzip stores garbled records

**Open. Found by** the clients' tester, a model. Its case is `load-of-a-damaged-gzip-stores-garbled-records-and-blames-a-later-line`. No fix has been tried.

**How it shows.** One flipped bit near the start of a file left 67 garbled records stored. The command fails, but names only line 1,430, as if those before were sound.

**Cause, as read.** A gzip member's checksum is at its end, and records are sent before it is reached.

**Test.** None yet.
