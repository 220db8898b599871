package io.varve.verify.simulation;

import io.varve.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Selects a fault of kind {@code K} for each event of type {@code E}. The oldest matching rule applies. */
final class FaultRules<E, K extends Enum<K>> {
    /** The fault of one event. The meaning of {@code delayNanos} depends on {@code kind}. */
    record Injection<K>(@Nullable K kind, long delayNanos) {}

    private record Rule<E, K>(K kind, Supplier<Duration> delay, Predicate<E> filter) {}

    private record Trigger<E>(Predicate<E> filter, Consumer<E> action) {}

    private final Trace trace;
    private final String counterGroup;
    private final List<Rule<E, K>> rules = new ArrayList<>();
    private final List<Trigger<E>> triggers = new ArrayList<>();

    FaultRules(Trace trace, String counterGroup) {
        this.trace = trace;
        this.counterGroup = counterGroup;
    }

    /** Injects {@code kind} into every event that passes {@code filter}, until the result is cancelled. */
    Cancellable addRule(K kind, Supplier<Duration> delay, Predicate<E> filter) {
        Rule<E, K> rule = new Rule<>(kind, delay, filter);
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    /** Injects {@code kind} into the next event that passes {@code filter}. */
    void injectOnce(K kind, Duration delay, Predicate<E> filter) {
        AtomicBoolean isUsed = new AtomicBoolean();
        addRule(kind, () -> delay, event -> filter.test(event) && !isUsed.getAndSet(true));
    }

    /** Runs {@code action} for the next event that passes {@code filter}, before the rules are applied to it. */
    void addTrigger(Predicate<E> filter, Consumer<E> action) {
        triggers.add(new Trigger<>(filter, action));
    }

    void clear() {
        rules.clear();
        triggers.clear();
    }

    Injection<K> selectFault(E event) {
        for (Trigger<E> trigger : List.copyOf(triggers)) {
            if (trigger.filter().test(event) && triggers.remove(trigger)) {
                trigger.action().accept(event);
            }
        }
        for (Rule<E, K> rule : rules) {
            if (rule.filter().test(event)) {
                trace.countEvent(counterGroup, rule.kind());
                return new Injection<>(rule.kind(), rule.delay().get().toNanos());
            }
        }
        return new Injection<>(null, 0);
    }
}
