package io.varve.trino;

import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a version from expiring until a transaction ends. A hold costs two mutations, so a short query sets none. It is best
 * effort: without it, a scan whose version expires fails, and never returns other rows.
 */
record VersionHold(ClientPool.Lease lease, String database, long version, String name, CountDownLatch transactionEnd)
        implements Runnable {
    private static final Logger LOGGER = System.getLogger(VersionHold.class.getName());
    private static final int START_DELAY_SECONDS = 1;
    private static final int RENEWAL_INTERVAL_SECONDS = 60;

    /** The hold of a coordinator that dies delays an expiry by this long. */
    private static final Duration MAX_AGE = Duration.ofMinutes(5);

    @Override
    public void run() {
        try (lease) {
            if (!transactionEnd.await(START_DELAY_SECONDS, TimeUnit.SECONDS)) {
                do {
                    setHold();
                } while (!transactionEnd.await(RENEWAL_INTERVAL_SECONDS, TimeUnit.SECONDS));
                lease.getClient().getDatabase(database).deleteHold(name);
            }
        } catch (VarveException e) {
            // A token may only read, or a tag may retain a version that is below the expiry horizon.
            LOGGER.log(Level.DEBUG, "Cannot change the hold '" + name + "' of database '" + database + "'", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void setHold() {
        try {
            lease.getClient().getDatabase(database).setHold(name, version, MAX_AGE);
        } catch (UnavailableException | UncertainOutcomeException e) {
            LOGGER.log(Level.WARNING, "Cannot set the hold '" + name + "' of database '" + database + "' now", e);
        }
    }
}
