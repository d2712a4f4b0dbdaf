# One error page from a proxy ended a command

Case: `proxy-pages-and-false-503`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** One HTML 502 or 503 ended `receipts` and `backup` with a JSON parser's message, and a 503 ended `takedown`. After a 502, `takedown` went on as if no restore were under way. `restore` shares the code, and was not tried.

**Cause.** The reason for a failure was parsed as JSON before the choice to try again, and 502 and 504 did not count as passing.

**Fix.** `Connection.reason` takes any page, and 502 and 504 are passing, also for a command's first request and for `drain`'s polls. `load` still stops at a 502 or 504, as at any bulk without an answer, since the first copy could overtake later lines.

**Cost.** A proxy with no node behind it fails these commands after 60 s, not at once.

**Test.** `ProxyPagesTest`.
