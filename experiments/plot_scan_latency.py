"""Draws journal/figures/scan-latency.svg from the CSV file beside it. Needs matplotlib."""

import csv
from pathlib import Path
from statistics import median

from matplotlib import pyplot

path = Path(__file__).parent.parent / "journal/figures/scan-latency.csv"
seconds: dict[int, list[float]] = {}
for row in csv.DictReader(path.read_text().splitlines()):
    seconds.setdefault(int(row["machines"]), []).append(int(row["latency_ms"]) / 1000)
counts = sorted(seconds)
medians = [median(seconds[count]) for count in counts]
ideal = [medians[0] * counts[0] / count for count in counts]

pyplot.rcParams["svg.fonttype"] = "none"
figure, axes = pyplot.subplots(figsize=(6, 3.6), layout="constrained")
for count in counts:
    axes.plot([count] * len(seconds[count]), seconds[count], ".", color="C0")
axes.plot(counts, medians, color="C0", label="Measured, median")
axes.plot(counts, ideal, "--", color="gray", label="Linear scaling")
axes.set_xscale("log")
axes.set_xticks(counts, map(str, counts))
axes.minorticks_off()
axes.set(xlabel="Machines that prove pieces", ylabel="Seconds to a verified answer", ylim=0)
axes.set_title("Uncached scan of 500 million rows")
axes.legend()
figure.savefig(path.with_suffix(".svg"), metadata={"Date": None})
