# A bulk's takedown gets 429 behind an update of its id

**Found by** an outside tester, a model. The update waited for absent controllers until the bulk's time was up. Case: `a-bulks-takedown-gets-429-behind-an-update-of-its-id`.

**Cause.** A takedown shared its time with the actions before it. By the code it also shared the coordinator's room for puts, and was refused with them when that was full.

**Fix.** A bulk that mixes takedowns with other actions sends those that failed once more, alone. If it names a `timeout`, the last quarter is kept for that. Sending them first was rejected, since an earlier put of the id would get 410.

**Test.** `UpdateApiTest.aTakedownIsNotRefusedForTheCompanyThatItKeeps`.
