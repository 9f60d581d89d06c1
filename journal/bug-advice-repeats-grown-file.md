# The manual's advice for a grown file added its rows again

**Found by** an independent tester of daily work with the clients (a model).

**Cause.** The manual said that loading a grown file as a feed adds only its new rows. A feed starts at row 0, so that holds only if the first load was the feed too.

**Fix.** The sentence says so. A feed still does not recognize an earlier plain load, and this has no test.
