# `load` hangs past its 60 s on one frozen coordinator

**Found by** the clients' tester, a model. Case: `load-hangs-past-its-60-s-on-one-frozen-coordinator`.

**Cause.** Each bulk had five minutes, since a node that is full of other bulks leaves one unread. The 60 s were counted only between tries.

**Fix.** A bulk is sent patiently: only silence counts, and 60 s of it stop the command, which says to run it again.

**At first rejected.** To send that bulk to another coordinator. The frozen one could wake and store its copy over a later line of the same id. [It now is sent](load-stops-when-one-of-its-coordinators-dies.md), and only such a line stops the load.

**Test.** `BulkSenderTest`.
