# J49: separators ignored `min_contributors` and minimums above 256

**Found by** developers (models), by reading. The test below first showed it.

**How it showed.** A grant with `min_group_size = 257` or `min_contributors = 2` was shown the separators of an index, in answers and audits. They give the number of rows of a key to within two pages, also if the grant withholds that key's group.

**Cause.** The node asked only whether the grant allows counting by those keys. A separator is shared by 256 rows, of any number of contributors.

**Fix.** From format 3 on, a requester sees separators only if its grant would show every such set of rows.

**Test.** `separators_are_hidden_if_their_rows_could_be_a_withheld_group` in `crates/materializer/tests/views/separators.rs`.

**Cost.** Queries under those grants use no index and read whole materialized views. Day bounds still prune their units.
