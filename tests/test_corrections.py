"""Retracted rows do not count toward the minimum for a value."""

from network import User


def test_corrections_do_not_disclose_the_amount_of_one_row(owner: User, buyer: User) -> None:
    def format_versions(port: str, amounts: range) -> list[str]:
        rows = [f"('{port}', {sign}, {sign * amount})" for amount in amounts for sign in (1, -1)]
        return rows[:-1]

    # Port A has 10 corrected rows. B has one with five corrections, as has C beside 9 NULLs.
    rows = format_versions("A", range(1, 3)) * 10
    rows += format_versions("B", range(1, 7)) + format_versions("C", range(1, 7))
    rows += ["('C', 1, NULL)"] * 9
    grant = f"GRANT AGGREGATE ON corrected TO '{buyer.get_identity()}'"
    owner.run_sql(f"""
        CREATE TABLE corrected (port VARCHAR, sign SMALLINT NOT NULL, amount INT)
          WITH (dimensions = 'port', measures = 'sign, amount');
        INSERT INTO corrected VALUES {", ".join(rows)};
        {grant}""")
    sql = "SELECT port, sum(sign), sum(amount) FROM corrected GROUP BY 1 HAVING sum(sign) > 0"
    assert sorted(buyer.query_rows(sql)) == [["A", 10, 20], ["B", 1, None], ["C", 10, None]]
    assert "sign_column = 'sign'" in str(owner.query_rows("SHOW GRANTS ON corrected"))

    error = owner.run_sql(f"{grant} WITH (sign_column = 'amount')", expected_code=2).stderr
    assert "is not a SMALLINT NOT NULL measure" in error
    owner.run_sql(f"{grant} WITH (sign_column = '')")
    assert sorted(buyer.query_rows(sql)) == [["A", 10, 20], ["B", 1, 6], ["C", 10, 6]]
