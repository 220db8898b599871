package io.varve.simulator;

final class Arguments {
    private Arguments() {}

    static void checkRange(String name, Number value, long minimum, long maximum) {
        double number = value.doubleValue();
        if (Double.isNaN(number) || number < (double) minimum || number > (double) maximum) {
            throw new IllegalArgumentException(
                    name + " is " + value + " but must be between " + minimum + " and " + maximum);
        }
    }
}
