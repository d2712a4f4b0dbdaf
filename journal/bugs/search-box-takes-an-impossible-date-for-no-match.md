# The search box took an impossible date for no match

Case: `search-box-takes-an-impossible-date-for-no-match`. Found by the tester of the clients, a model.

**How it showed.** `published:[2024-06-01 TO 2024-06-31]` and `published:>=2024/06/01` gave no hits, and `-published:<2023-02-29` excluded nothing, in complete answers.

**Cause.** The box searches all fields, so a word that is no date must pass in a date field. That leniency also reached a field that the text named.

**Fix.** In the box, a value that its named field cannot hold gets a 400 that names the field. That goes for numbers too, and for a prefix of a date.

**Cost.** None. `query_string` stays lenient there, as in OpenSearch, unless it is given `"lenient": false`.

**Test.** `SearchBoxTest.aValueThatItsNamedFieldCannotHoldIsRefused`.
