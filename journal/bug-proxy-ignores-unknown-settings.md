# The proxy ignores an unknown setting

**Open.**

**Found by** developers (models), who had documented it as a difference from PostgreSQL.

**Symptom.** `SET statment_timeout = '60s'` succeeds and has no effect. PostgreSQL fails with `42704`, and the manual says that what is not implemented is refused, never ignored.

**Cause.** The proxy stores every setting that it does not know.

**Why it is open.** Drivers send settings unasked, so a refusal needs a list of PostgreSQL's settings that are harmless. That was not built. Only [known settings that change results](bug-proxy-ignores-connection-options.md) are refused.

**Test.** `test_proxy_refuses_an_unknown_setting` in `tests/test_known_issues_statements.py` is expected to fail.
