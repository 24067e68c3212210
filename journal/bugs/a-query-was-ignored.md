# Parts of a query were ignored

**How it showed.** `POST /v1/jobs/12/cancel?state=pending` cancelled running elements, and a GET with a repeated field used one value. An
independent test of the clients found it.

**The cause.** Only a GET's query was read, as a dictionary.

**The fix.** Both are refused, like any unknown field.

**The test.** `test_no_part_of_a_query_is_ignored` in `tests/scheduler/api/test_api.py`.
