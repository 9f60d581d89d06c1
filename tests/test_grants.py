"""What grants and their denials tell the owner and the buyer."""

from network import User


def test_choice_of_dimension_is_announced_and_its_denial_has_a_remedy(
    owner: User, buyer: User
) -> None:
    owner.run_sql(f"""
        CREATE TABLE chosen (port VARCHAR, firm VARCHAR, day DATE)
          WITH (dimensions = 'port, firm', time_column = 'day');
        INSERT INTO chosen VALUES ('A', 'X', '2026-01-01'), ('A', 'X', '2026-01-01');
        GRANT AGGREGATE ON chosen TO '{buyer.get_identity()}' WITH (min_group_size = 2)""")
    by_port, by_firm = (f"SELECT count(*) FROM chosen GROUP BY {x}, day" for x in ("port", "firm"))
    assert "used up the grant's choice of a dimension" in buyer.run_sql(by_port).stderr
    _, statement = buyer.run_sql(by_firm, expected_code=3).stderr.split("can allow it with: ")
    assert "this grant exposes: a single row's measures" in owner.run_sql(statement).stderr
    assert buyer.query_json(by_firm)["rows"] == buyer.query_json(by_port)["rows"] == [[2]]
    owner.run_sql("DROP TABLE chosen")
