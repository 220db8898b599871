package io.varve.trino;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Finds databases or tables by the names that Trino passes, which are in lower case whatever the query said. Immutable. */
final class LowerCaseIndex<T> {
    private final Function<T, String> nameGetter;
    private final ImmutableListMultimap<String, T> valuesByName;

    LowerCaseIndex(Iterable<T> values, Function<T, String> nameGetter) {
        this.nameGetter = nameGetter;
        valuesByName = Multimaps.index(values, value -> nameGetter.apply(value).toLowerCase(Locale.ENGLISH));
    }

    /** Includes ambiguous names. */
    Set<String> getNames() {
        return valuesByName.keySet();
    }

    /** Returns empty for an ambiguous name too. */
    Optional<T> findUniqueValue(String name) {
        List<T> values = valuesByName.get(name);
        return values.size() == 1 ? Optional.of(values.getFirst()) : Optional.empty();
    }

    /** Refuses an ambiguous name, even if one value has exactly that name: the query may have quoted another. */
    Optional<T> findValue(String name) {
        List<T> values = valuesByName.get(name);
        if (values.size() > 1) {
            throw new TrinoException(
                    StandardErrorCode.AMBIGUOUS_NAME,
                    "The name '%s' is ambiguous: Trino ignores case, and Varve has %s"
                            .formatted(name, Lists.transform(values, nameGetter::apply)));
        }
        return findUniqueValue(name);
    }
}
