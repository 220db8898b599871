package io.varve.bench.machines;

import io.varve.bench.load.Window;

/** One of the consecutive windows of a run. The field name of {@code stage} is its name in all reports. */
record MeasuredWindow(Stage stage, Window interval) {}
