package io.varve.engine.catalog;

import com.google.common.primitives.Bytes;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.Fork;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.BranchNames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a branch inherits: the fork version of its parent, which stays retained while the branch exists (R93). Valid as long as its view.
 *
 * <p>A branch is a database of its own, whose entries record only its changes. A lookup that finds no entry in the branch's lineage
 * continues in that of the fork version. Two ranges tell whose an entry is. The branch's own blocks have ids from {@code Fork.first_block_id} on, and
 * its own changes have versions above {@code firstVersion}. It never holds the location of an inherited block, so it cannot release one.
 *
 * <p>For example, a branch forks at version 7, where a table has the blocks 1 and 2. Its version 8 removes block 2 and adds block
 * 10^12. Version 8 lists block 1 from the parent's entries, and block 10^12 from its own.
 */
record Inheritance(String name, Lineage databaseLineage, long firstVersion) {
    /** Returns null unless {@code branch} is the entry of a branch. */
    static @Nullable Inheritance load(IndexView view, String branchName, DatabaseEntry branch) {
        if (!branch.hasFork()) {
            return null;
        }
        String name = BranchNames.getDatabase(branchName);
        Fork fork = branch.getFork();
        return new Inheritance(name, Lineage.load(view, name, fork.getVersion()), branch.getFirstVersion());
    }

    /** Returns the inheritance of {@code lineage} if the block {@code blockId} can only be inherited, and otherwise null. */
    static @Nullable Inheritance findOwner(Lineage lineage, long blockId) {
        return blockId < lineage.getDatabase().getFork().getFirstBlockId() ? lineage.getInheritance() : null;
    }

    /** Returns the key of what {@code writtenVersion} recorded under {@code key}, which is the parent's if that version is inherited. */
    static byte[] encodeKey(Lineage lineage, byte[] key, long writtenVersion) {
        Inheritance inheritance = lineage.getInheritance();
        return VersionedEntries.encodeKey(
                inheritance != null && writtenVersion <= inheritance.firstVersion ? inheritance.mapKey(key) : key,
                writtenVersion);
    }

    /** Returns the fork version's lineage of the table that follows the branch's name in {@code key}. */
    Lineage getTableLineage(byte[] key) {
        return databaseLineage.forTable(
                Tables.encodeTableKey(name, Keys.decodeName(mapKey(key), Keys.encode(name).length)));
    }

    /** Replaces the branch's name at the start of {@code key} with the parent's. */
    byte[] mapKey(byte[] key) {
        byte[] nameKey = Keys.encode(name);
        int nameEnd = nameKey.length;
        while (key[nameEnd] > 1 || key[nameEnd] < 0) {
            nameEnd++;
        }
        // The end of a name's key range has a one in place of the zero.
        nameKey[nameKey.length - 1] = key[nameEnd];
        return Bytes.concat(nameKey, Arrays.copyOfRange(key, nameEnd + 1, key.length));
    }
}
