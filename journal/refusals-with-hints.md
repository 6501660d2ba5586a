# Refusals with hints

**Problem.** `TUMBLE(pings, ...)` gave `column "pings" does not exist`, `FOR SYSTEM_TIME` blamed `FOR UPDATE`, and `WATERMARK`, `ASOF JOIN` and several constructs of
PostgreSQL were syntax errors, although the manual promises `0A000` with the construct's name.

**Options.** Grammar rules need keywords such as `ASOF` and `QUALIFY`, which are valid aliases in PostgreSQL, so they could refuse a valid query. `UnsupportedSyntax`
runs only after the parse has failed, and a pattern counts only if it covers the offending token, so a mistake elsewhere in the statement stays `42601`.
The window functions parse as calls, and are refused by the binder unless a SQL function has that name.

**Unfinished.** This covers constructs that gave `42601`. The refusals with `42883` (JSON path operators, internal functions), `22007`, `42704` and `22023` are unchanged,
and the survey that counted 720 refusals with another code than `0A000` was not repeated. `FROM a ASOF JOIN b` is a plain join with the alias `asof`, as in PostgreSQL.
