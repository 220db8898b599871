package io.varve.trino;

import io.varve.client.Database;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a version from expiring until a transaction ends. A hold costs two mutations, so a short query sets none. It is best
 * effort: without it, a scan whose version expires fails, and never returns other rows.
 */
record VersionHold(
        List<ClientPool.Lease> leases, String database, long version, String name, CountDownLatch transactionEnd)
        implements Runnable {
    private static final Logger LOGGER = System.getLogger(VersionHold.class.getName());
    private static final int START_DELAY_SECONDS = 1;
    private static final int RENEWAL_INTERVAL_SECONDS = 60;

    /** The hold of a coordinator that dies delays an expiry by this long. */
    private static final Duration MAX_AGE = Duration.ofMinutes(5);

    @Override
    public void run() {
        try {
            if (!transactionEnd.await(START_DELAY_SECONDS, TimeUnit.SECONDS)) {
                for (ClientPool.Lease lease : leases) {
                    if (tryHoldUntilEnd(lease.getClient().getDatabase(database))) {
                        break;
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            leases.forEach(ClientPool.Lease::close);
        }
    }

    /** Returns false if the hold was refused while the transaction still runs. */
    private boolean tryHoldUntilEnd(Database handle) throws InterruptedException {
        try {
            do {
                setHold(handle);
            } while (!transactionEnd.await(RENEWAL_INTERVAL_SECONDS, TimeUnit.SECONDS));
            handle.deleteHold(name);
        } catch (VarveException e) {
            // A token may only read, or a tag may retain a version that is below the expiry horizon.
            LOGGER.log(Level.DEBUG, "Cannot change the hold '" + name + "' of database '" + database + "'", e);
        }
        return transactionEnd.getCount() == 0;
    }

    private void setHold(Database handle) {
        try {
            handle.setHold(name, version, MAX_AGE);
        } catch (UnavailableException | UncertainOutcomeException e) {
            LOGGER.log(Level.WARNING, "Cannot set the hold '" + name + "' of database '" + database + "' now", e);
        }
    }
}
