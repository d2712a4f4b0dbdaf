# The Java client counted a steady upload as silence

Case: `the-java-client-counts-a-steady-upload-as-silence`. Suspected by one developer and shown by another, both models.

**How it showed.** A `bulk` of 18 MB over a link of 450 kB a second failed after 30 s with "no answer", though its bytes never stopped.

**Cause.** Only bytes of the answer started the time again.

**Fix.** A body of over 64 KiB is written in pieces, and each piece that the socket takes counts too.

**Cost.** A listener for each piece. What lies in the socket's buffer, or in a proxy's, is still not seen to move, and must get through in 30 s.

**Test.** `ClientTest.aBulkOutlastsItsTimeoutWhileItsBodyIsBeingRead`.
