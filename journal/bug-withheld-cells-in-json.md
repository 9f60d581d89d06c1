# J35: Withheld cells looked like NULL in JSON

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A program could tell that some value was withheld, but not which `null` it was.
- **Cause:** The output had only a flag.
- **Fix:** `withheld_cells` lists their rows and columns. CSV has no room for that, and still reports withheld values only on standard error. Ranks, running sums and top-N over withheld groups remain partial and flagged: exact ones would disclose those groups.
- **Test:** `tests/test_withheld_output.py`.
- **Cost:** One more field.
