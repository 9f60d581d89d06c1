# The choice of cuboids

## Privacy

Definitions are public. Coordinators therefore take bucket edges from fixed grids over a column's declared range, and
list only the first codes of a dictionary. They refuse an expression with a constant other than a unit conversion.
Only an owner's `warm-up` publishes constants: those of its own log, and never quantiles of the rows.
