package io.varve.testkit;

import io.varve.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Selects a fault of kind {@code K} for each event of type {@code E}. The oldest matching rule applies. */
public final class FaultRules<E, K extends Enum<K>> {
    /** The fault of one event. The meaning of {@code delayNanos} depends on {@code kind}. */
    record Injection<K>(@Nullable K kind, long delayNanos) {}

    private record Rule<E, K>(K kind, ToLongFunction<E> delayNanos, Predicate<E> filter) {}

    private record Trigger<E>(Predicate<E> filter, Consumer<E> action) {}

    private final Trace trace;
    private final String counterGroup;
    private final List<Rule<E, K>> rules = new ArrayList<>();
    private final List<Consumer<E>> observers = new ArrayList<>();
    private final List<Trigger<E>> triggers = new ArrayList<>();

    public FaultRules(Trace trace, String counterGroup) {
        this.trace = trace;
        this.counterGroup = counterGroup;
    }

    /** Injects {@code kind} into every event that passes {@code filter}, until the result is cancelled. */
    public Cancellable addRule(K kind, Supplier<Duration> delay, Predicate<E> filter) {
        return addRule(kind, event -> delay.get().toNanos(), filter);
    }

    public Cancellable addRule(K kind, ToLongFunction<E> delayNanos, Predicate<E> filter) {
        Rule<E, K> rule = new Rule<>(kind, delayNanos, filter);
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    /** Injects {@code kind} into the next event that passes {@code filter}. */
    public void injectOnce(K kind, Duration delay, Predicate<E> filter) {
        AtomicBoolean isUsed = new AtomicBoolean();
        addRule(kind, () -> delay, event -> filter.test(event) && !isUsed.getAndSet(true));
    }

    /** Runs {@code action} for the next event that passes {@code filter}, before the rules are applied to it. */
    public void addTrigger(Predicate<E> filter, Consumer<E> action) {
        triggers.add(new Trigger<>(filter, action));
    }

    /** Runs {@code observer} for every event. */
    public void addObserver(Consumer<E> observer) {
        observers.add(observer);
    }

    public void clear() {
        rules.clear();
        triggers.clear();
    }

    public Injection<K> selectFault(E event) {
        observers.forEach(observer -> observer.accept(event));
        for (Trigger<E> trigger : List.copyOf(triggers)) {
            if (trigger.filter().test(event) && triggers.remove(trigger)) {
                trigger.action().accept(event);
            }
        }
        for (Rule<E, K> rule : rules) {
            if (rule.filter().test(event)) {
                trace.countEvent(counterGroup, rule.kind());
                return new Injection<>(rule.kind(), rule.delayNanos().applyAsLong(event));
            }
        }
        return new Injection<>(null, 0);
    }
}
