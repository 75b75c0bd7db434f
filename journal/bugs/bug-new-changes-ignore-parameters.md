# Changes were made in spite of `dry_run`

**Found by** a reader who compared the manual with the running product.

**How it showed.** `DELETE /v1/tokens/NAME?dry_run=true` gave 200 and revoked the token. So did every change of a question, a mark of service
or a server, with any parameter, also a wrong `if_version`.

**Cause.** Each handler was left to read the URL's parameters, and those that take none never looked.

**Fix.** `routeToLeader`, which all changes pass, refuses any parameter unless the route is listed as reading its own. So a new route is strict
by default. The server that takes the request checks, so an older leader makes no difference.

**Test.** `TestMistakesNameTheirCause` has a row for each route. Without the fix it made six changes.

**Cost.** A script that adds a parameter to such a request now gets 400 `unknown_parameter`. The command of bd47c2e and the control room add none.
Requests that change nothing, such as `/v1/query` and `/v1/status`, still ignore parameters: refusing them would break callers for no gain.
