# A gzip body lost whatever followed a member, and got a 200

**Found by** the tester of takedown-file-silently-skips-ids-after-the-gzip-part, a model, who saw by reading that the server had the same fault. A bulk with plain lines or a damaged member after a sound one got `"errors": false`, with fewer items than were sent.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read the next member's header for the end of the input.

**Fix.** `Upload` inflates with Commons Compress, which reads every member and fails on anything else. The request gets a 400, and nothing is written.

**Cost.** One more library. A body that is padded after its last member is refused.

**Test.** `GzipBodyTest`.
