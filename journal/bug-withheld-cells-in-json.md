# J35: Withheld cells looked like NULL in JSON and CSV

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A program could tell that some value was withheld, but not which `null` it was.
- **Cause:** The output had only a flag.
- **Fix:** `withheld_cells` lists their rows and columns. CSV prints `(withheld)`, and quotes a text with that spelling. The proxy's results, `COPY` included, are typed, so they have NULL and a warning. Ranks, running sums and top-N over withheld groups remain partial and flagged: exact ones would disclose those groups.
- **Test:** `tests/test_withheld_output.py`.
- **Cost:** One more field. A program that reads CSV meets a text in a numeric column.
