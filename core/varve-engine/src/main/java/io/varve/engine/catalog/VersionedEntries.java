package io.varve.engine.catalog;

import com.google.protobuf.MessageLite;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a family keyed by database, name (or table and block id) and inverted version, in which an entry holds until the name's next one. */
final class VersionedEntries {
    private VersionedEntries() {}

    static byte[] encodeKey(byte[] nameKey, long version) {
        return Keys.append(nameKey, Keys.invertOrder(version));
    }

    /** Returns the last entry of {@code nameKey} that a member of {@code lineage} wrote, or else the one that a branch inherits. */
    static <V extends MessageLite> @Nullable V findEntry(
            IndexView view, StateFamily<V> family, byte[] nameKey, Lineage lineage) {
        for (long version = lineage.getVersion(); version >= 0; version = lineage.findFloor(version)) {
            Cursor cursor = view.scan(family.family(), encodeKey(nameKey, version), encodeKey(nameKey, -1));
            if (!cursor.next()) {
                break;
            }
            version = Versions.decodeVersion(cursor.getKey());
            if (lineage.containsVersion(version)) {
                return family.parseValue(cursor.getValue());
            }
        }
        Inheritance inheritance = lineage.getInheritance();
        return inheritance == null
                ? null
                : findEntry(
                        view,
                        family,
                        inheritance.mapKey(nameKey),
                        isOfTable(family) ? inheritance.getTableLineage(nameKey) : inheritance.databaseLineage());
    }

    private static boolean isOfTable(StateFamily<?> family) {
        return family.family() != Family.OFFSETS;
    }

    /** Passes each name in {@code scan} to {@code consumer}, with the entry that {@link #findEntry} would return. */
    static <V extends MessageLite> void scanEntries(
            PageScan scan, StateFamily<V> family, byte[] databaseKey, Lineage lineage, BiConsumer<String, V> consumer) {
        Function<byte[], Lineage> lineageByNameKey = nameKey -> isOfTable(family) ? lineage.forTable(nameKey) : lineage;
        Inheritance inheritance = lineage.getInheritance();
        if (inheritance != null) {
            for (String name = scan.nextName(databaseKey, inheritance);
                    name != null;
                    name = scan.nextName(databaseKey, inheritance)) {
                byte[] nameKey = Keys.append(databaseKey, name);
                V entry = findEntry(scan.getView(), family, nameKey, lineageByNameKey.apply(nameKey));
                if (entry != null) {
                    consumer.accept(name, entry);
                }
                scan.skipTo(Keys.getPrefixEnd(nameKey));
            }
            return;
        }
        while (scan.next()) {
            String name = Keys.decodeName(scan.getKey(), databaseKey.length);
            byte[] nameKey = Keys.append(databaseKey, name);
            long version = Versions.decodeVersion(scan.getKey());
            long memberVersion = lineageByNameKey.apply(nameKey).findFloor(version);
            if (memberVersion >= 0 && memberVersion < version) {
                scan.skipTo(encodeKey(nameKey, memberVersion));
                continue;
            }
            scan.skipTo(Keys.getPrefixEnd(nameKey));
            if (memberVersion == version) {
                consumer.accept(name, family.parseValue(scan.getValue()));
            }
        }
    }
}
