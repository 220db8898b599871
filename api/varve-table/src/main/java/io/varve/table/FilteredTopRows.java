package io.varve.table;

/** The {@code topRows} among the {@code rows} of a plan, and not of the whole table. */
record FilteredTopRows(ScanFilter.TopRows topRows, PlanRows rows) implements ScanFilter {}
