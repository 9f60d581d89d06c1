"""The relations that names refer to."""

from network import Network


def test_qualified_columns_refer_to_the_table_of_their_namespace(network: Network) -> None:
    owner, partner = network.owner, network.writer
    own, other = (f'"{user.get_identity()}".orders' for user in (owner, partner))
    owner.run_sql("CREATE TABLE orders (id INT); INSERT INTO orders VALUES (1), (2), (3)")
    partner.run_sql(f"""
        CREATE TABLE {other} (id INT);
        INSERT INTO {other} VALUES (1), (9);
        GRANT SELECT ON {other} TO PUBLIC""")
    for table, qualifier in [("orders", "public.orders"), ("orders", own), (own, "public.orders")]:
        rows = owner.query_rows(f"""
            SELECT {qualifier}.* FROM {table}
            WHERE NOT EXISTS (SELECT 1 FROM {other} WHERE {other}.id = {qualifier}.id)
            ORDER BY 1""")
        assert rows == [[2], [3]]
    for column in "id", "*":
        result = owner.run_sql(f"SELECT {other}.{column} FROM orders", expected_code=2)
        assert "matches no table" in result.stderr
        result = owner.run_sql(f"SELECT orders.{column} FROM orders, {other}", expected_code=2)
        assert "orders is ambiguous" in result.stderr
    assert owner.query_rows(f"SELECT id FROM orders JOIN {other} USING (id)") == [[1]]
    assert "more than once" in owner.run_sql(f"SELECT 1 FROM orders, {own}", expected_code=2).stderr
    owner.run_sql(f"CREATE MATERIALIZED VIEW order_sums AS SELECT sum({own}.id) FROM orders")
    assert owner.query_rows("SELECT public.order_sums.sum FROM order_sums") == [[6]]


def test_drop_removes_only_the_kind_of_relation_that_it_names(network: Network) -> None:
    owner = network.owner
    owner.run_sql("""
        CREATE TABLE kinds (day DATE, id INT);
        CREATE INDEX kinds_index ON kinds (day);
        CREATE MATERIALIZED VIEW kinds_view AS SELECT sum(id) FROM kinds""")
    names = {"INDEX": "kinds_index", "MATERIALIZED VIEW": "kinds_view", "TABLE": "kinds"}
    for kind, name in names.items():
        for other in names.keys() - {kind}:
            result = owner.run_sql(f"DROP {other} IF EXISTS {name}", expected_code=2)
            assert f"use DROP {kind}" in result.stderr
        owner.run_sql(f"DROP {kind} {name}; DROP {kind} IF EXISTS {name}")
