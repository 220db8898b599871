package io.varve.engine.catalog;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.protocol.BranchNames;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * One pass over a shard's branches. It drops those that have reached their maximum age, and forgets dropped ones once they are erased.
 * An age counts on the shard clock, which never runs faster than real time, so a fault can only keep a branch for longer.
 */
public final class BranchPass {
    private static final int ENTRIES_PER_STEP = 128;

    private BranchPass() {}

    public static boolean isNeeded(IndexView view) {
        return view.scan(Family.BRANCHES, Keys.encode(""), Keys.getNamesEnd()).next();
    }

    /** Visits the branches of the databases from {@code minName} on, and returns the name at which the next step continues, if one is left. */
    public static Optional<String> runStep(
            Decision decision, String minName, BiConsumer<Decision, String> transactionAborter) {
        IndexView view = decision.getView();
        Cursor cursor = view.scan(Family.BRANCHES, Keys.encode(minName), Keys.getNamesEnd());
        for (int count = 0; cursor.next(); count++) {
            Branches.Item item = Branches.Item.decode(cursor);
            String parentName = BranchNames.getDatabase(item.name());
            if (count >= ENTRIES_PER_STEP && !parentName.equals(minName)) {
                return Optional.of(parentName);
            }
            if (item.entry().hasDropPosition() && BranchErasures.isErased(view, item)) {
                decision.getBatch().delete(Family.BRANCHES, cursor.getKey());
            } else if (item.entry().hasDeadlineMs()
                    && decision.getLeaseTimeMillis() >= item.entry().getDeadlineMs()) {
                transactionAborter.accept(decision, item.name());
                Databases.markDropped(decision, item.name(), Databases.getDatabase(view, item.name()));
                // A decision does not see its own records, and the next drop changes the same parent.
                return Optional.of(parentName);
            } else if (item.entry().hasDeadlineMs()) {
                // The next leader would otherwise continue from the last write of an idle shard.
                ShardCounter.CLOCK.set(decision.getBatch(), decision.getLeaseTimeMillis());
            }
        }
        return Optional.empty();
    }
}
