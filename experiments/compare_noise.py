"""Sends the same rows and queries to a table with answer noise and to one with row noise.

    TALLYHOUSE_EXECUTABLE=... PYTHONPATH=tests python experiments/compare_noise.py DIRECTORY

It runs the stored network of format 5 in the new DIRECTORY, because no new table has answer noise.
Needs numpy. Prints the tables of journal/noise-comparison.md.
"""

import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from support.network import Network
from support.stored_networks import run_archived_network

Array = NDArray[np.float64]
Sampler = Callable[[int], Array]

# The first is in the stored network.
TABLES = "orders", "orders_with_row_noise"
TARGET_COUNT = 500
CELL_ROW_COUNT = 20
ANSWER_COUNTS = 1, 10, 100
UPDATE_COUNT = 5
ANSWERS_PER_VERSION = 10
PRIOR_COUNT = 20_000
ACCURACY_CELL_COUNT = 10_000
INCREMENT = 1_440
generator = np.random.default_rng(1)


def draw_dwell(count: int) -> Array:
    return np.floor(generator.lognormal(8.3, 0.93, count))


def draw_weight(count: int) -> Array:
    return np.floor(generator.normal(16_000, 6_500, count).clip(200, 32_000))


# For each measure, the values of the targets and those of the other rows.
MEASURES: dict[str, tuple[Sampler, Sampler]] = {
    "dwell": (draw_dwell, draw_dwell),
    "weight": (draw_weight, draw_weight),
    "dominant": (draw_dwell, lambda count: np.floor(draw_dwell(count) / 100)),
    "padded": (draw_dwell, np.zeros),
}


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def create_tables(network: Network) -> None:
    network.owner.run_sql(f"""
        DELETE FROM orders;
        ALTER TABLE orders ADD cell INTEGER WITH (dimensions = 'cell'),
          {", ".join(f"ADD {x} INTEGER WITH (measures = '{x}')" for x in MEASURES)};
        CREATE TABLE {TABLES[1]} (id INTEGER, author VARCHAR, cell INTEGER,
          {", ".join(f"{x} INTEGER" for x in MEASURES)})
        WITH (writer_column = 'author', mutable = true, dimensions = 'cell',
          measures = '{", ".join(MEASURES)}')""")
    for table in TABLES:
        for name, *_ in network.owner.query_rows(f"SHOW VIEWS ON {table}"):
            network.owner.run_sql(f"DROP INDEX {name}")
        grantee, options = network.buyer.get_identity(), "dimension_sets = 'cell'"
        network.owner.run_sql(f"GRANT AGGREGATE ON {table} TO '{grantee}' WITH ({options})")


def load_rows(network: Network, cells: Array, values: list[Array]) -> None:
    ids = cells * CELL_ROW_COUNT + np.arange(len(cells)) % CELL_ROW_COUNT
    path, header = network.directory.with_name("rows.csv"), ",".join(["id,cell", *MEASURES])
    np.savetxt(path, np.array([ids, cells, *values]).T, "%d", ",", header=header, comments="")
    for table in TABLES:
        network.owner.run_command("load", "--timeout=600", table, path)
    network.buyer.refresh_state()


def query_groups(network: Network, table: str, aggregates: str, key: str, condition: str) -> Array:
    sql = f"SELECT {key}, {aggregates} FROM {table} WHERE {condition} GROUP BY 1 ORDER BY 1"
    return np.array(network.buyer.query_rows(sql), np.float64)[:, 1:]


def query_differences(network: Network, table: str, names: list[str], shifts: range) -> Array:
    """Group target `i` with the cell `i + shift`, and subtract the sums of that cell alone."""
    sums, count = ", ".join(f"sum({x})" for x in names), TARGET_COUNT
    cells = query_groups(network, table, sums, "cell", f"cell >= {count}")
    keys = (f"CASE WHEN cell < {count} THEN cell ELSE (cell - {x}) % {count} END" for x in shifts)
    groups = [query_groups(network, table, sums, key, "true") for key in keys]
    return np.array(
        [x - np.roll(cells, -shift, 0) for x, shift in zip(groups, shifts, strict=True)]
    )


def compute_likelihoods(table: str, differences: Array, priors: Array) -> Array:
    """Return the likelihood of each of `priors`, for each target. `differences` has all answers."""
    means = differences.mean(axis=0)[:, None]
    if table == TABLES[1]:
        half_width = np.log(4) / 2
        centers = np.arcsinh(means * np.sinh(half_width) / half_width / 2)
        return np.asarray(np.abs(np.arcsinh(priors / 2) - centers) <= half_width + 1e-3, np.float64)
    if len(differences) > 1:
        deviations = differences.std(axis=0, ddof=1)[:, None] / np.sqrt(len(differences))
    else:
        deviations = np.sqrt(max(differences.var() - priors.var(), priors.var() / 10))
    return np.asarray(np.exp(-0.5 * np.square((means - priors) / np.maximum(deviations, 1))))


def measure_success(likelihoods: Array, priors: Array, targets: Array) -> str:
    """Return the share of `targets` that lie in their likeliest window of ±10%."""
    order = np.argsort(priors)
    starts = priors[order]
    totals = np.pad(np.cumsum(likelihoods[:, order] + 1e-300, axis=1), ((0, 0), (1, 0)))
    masses = totals[:, np.searchsorted(starts, starts * 1.1 / 0.9)] - totals[:, :-1]
    estimates = 1.0999 * starts[masses.argmax(axis=1)]
    return f"{100 * np.mean(np.abs(estimates - targets) <= 0.1 * targets):.0f}%"


def compare_differences(network: Network, targets: dict[str, Array]) -> None:
    shifts = range(max(ANSWER_COUNTS))
    answers = {x: query_differences(network, x, list(MEASURES), shifts) for x in TABLES}
    print_row("Measure", "Guessing", *(f"{x}, {n}" for x in TABLES for n in ANSWER_COUNTS))
    for index, (name, (draw_target, _)) in enumerate(MEASURES.items()):
        priors = draw_target(PRIOR_COUNT)
        likelihoods = [np.ones((1, PRIOR_COUNT))] + [
            compute_likelihoods(table, answers[table][:count, :, index], priors)
            for table in TABLES
            for count in ANSWER_COUNTS
        ]
        print_row(name, *(measure_success(x, priors, targets[name]) for x in likelihoods))


def compare_updates(network: Network, targets: dict[str, Array]) -> None:
    """Each `dwell` changes by 5% in a direction that the buyer lacks, and `padded` by a day."""
    names = ["dwell", "padded"]
    values = {name: [targets[name]] for name in names}
    priors = {name: [draw_dwell(PRIOR_COUNT)] for name in names}
    likelihoods = {(x, name): np.ones((1, 1)) for x in TABLES for name in names}
    for version in range(UPDATE_COUNT + 1):
        if version:
            bit = 2 ** (version - 1)
            for history in values, priors:
                percents = 95 + 10 * (np.arange(len(history["dwell"][0])) // bit % 2)
                history["dwell"].append(history["dwell"][-1] * percents // 100)
                history["padded"].append(history["padded"][-1] + INCREMENT)
            for table in TABLES:
                network.owner.run_sql(f"""
                    UPDATE {table} SET dwell = dwell * (95 + 10 * (cell / {bit} % 2)) / 100,
                      padded = padded + {INCREMENT} WHERE cell < {TARGET_COUNT}""")
            network.buyer.refresh_state()
        shifts = range(version * ANSWERS_PER_VERSION, (version + 1) * ANSWERS_PER_VERSION)
        for table in TABLES:
            differences = query_differences(network, table, names, shifts)
            for index, name in enumerate(names):
                factors = compute_likelihoods(table, differences[..., index], priors[name][-1])
                likelihoods[table, name] = likelihoods[table, name] * factors
    print_row("Updated measure", "Version", *TABLES)
    for name in names:
        for version in 0, UPDATE_COUNT:
            arguments = priors[name][version], values[name][version]
            print_row(
                name, version, *(measure_success(likelihoods[x, name], *arguments) for x in TABLES)
            )


def compare_averages(network: Network) -> None:
    count, first_cell = ACCURACY_CELL_COUNT, 2 * TARGET_COUNT
    cells = np.repeat(np.arange(count), CELL_ROW_COUNT)
    values = [draw_other(len(cells)) for _, draw_other in MEASURES.values()]
    load_rows(network, cells + float(first_cell), values)
    print_row("Rows", "Groups", *(f"{x}, {name}" for x in TABLES for name in ("dwell", "weight")))
    # A factor that is coprime to the cell count permutes the cells.
    for size, factors in (1, [1]), (5, [1]), (50, [1, 37, 211, 1009]), (500, [1, 37, 211, 1009]):
        errors: dict[str, list[Array]] = {table: [] for table in TABLES}
        for factor in factors:
            key = f"(cell - {first_cell}) * {factor} % {count} / {size}"
            groups = cells * factor % count // size
            expected = np.array([np.bincount(groups, x) / np.bincount(groups) for x in values[:2]])
            for table in TABLES:
                averages = query_groups(
                    network, table, "avg(dwell), avg(weight)", key, f"cell >= {first_cell}"
                )
                errors[table].append(100 * np.abs(averages / expected.T - 1))
        quantiles = (np.quantile(np.vstack(x), [0.5, 0.99], axis=0).T for x in errors.values())
        texts = (f"{median:.2f} / {tail:.2f}" for median, tail in np.vstack(list(quantiles)))
        print_row(size * CELL_ROW_COUNT, len(factors) * count // size, *texts)


def compare_tables(network: Network) -> None:
    create_tables(network)
    targets = {name: draw_target(TARGET_COUNT) for name, (draw_target, _) in MEASURES.items()}
    cells = np.repeat(np.arange(TARGET_COUNT, 2.0 * TARGET_COUNT), CELL_ROW_COUNT)
    values = [np.append(targets[x], draw(len(cells))) for x, (_, draw) in MEASURES.items()]
    load_rows(network, np.append(np.arange(TARGET_COUNT), cells), values)
    compare_differences(network, targets)
    compare_updates(network, targets)
    compare_averages(network)


if __name__ == "__main__":
    (directory := Path(sys.argv[1])).mkdir()
    with run_archived_network("format-5-workloads", directory) as stored_network:
        compare_tables(stored_network)
