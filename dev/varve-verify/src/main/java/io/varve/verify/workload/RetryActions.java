package io.varve.verify.workload;

import io.varve.client.Job;
import io.varve.protocol.RequestId;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Writes that are sent more than once. Workers share no state, so jobs and shared requests are functions of a time
 * slot: any worker can repeat what another one, perhaps dead by now, sent in that slot.
 */
final class RetryActions {
    private static final long SLOT_MILLIS = 250;

    private RetryActions() {}

    /** Runs a job that no worker ever refuses or resolves. */
    static CompletableFuture<?> runJob(Tenant tenant) {
        long slot = selectSlot(tenant);
        return tenant.sendCommit(CommitActions.createPlan(tenant)
                .addRandomBlocks(deriveRandom(tenant, slot, 0))
                .setKey("job-" + slot));
    }

    /** Runs a job with preconditions and sometimes other content, while other workers look it up and resolve it. */
    static CompletableFuture<?> runContestedJob(Tenant tenant) {
        RandomGenerator random = tenant.random;
        long slot = selectSlot(tenant);
        CommitPlan plan = CommitActions.createPlan(tenant)
                .addRandomBlocks(random.nextInt(8) == 0 ? random : deriveRandom(tenant, slot, 1))
                .setKey("contested-job-" + slot);
        if (random.nextInt(3) > 0) {
            CommitActions.addPrecondition(tenant, plan);
        }
        return random.nextInt(4) == 0 ? saveAndSend(tenant, plan) : sendOrLookUp(tenant, plan);
    }

    /** Runs a job whose steps wait before they send anything, while this worker or another resolves its key. */
    static CompletableFuture<?> runSlowJob(Tenant tenant) {
        long slot = selectSlot(tenant);
        String key = "slow-job-" + slot;
        CommitPlan plan = CommitActions.createPlan(tenant)
                .addRandomBlocks(deriveRandom(tenant, slot, 3))
                .setKey(key);
        return tenant.worker.runRace(
                () -> tenant.sendWrite(plan.toCall(), () -> {
                    Job job = tenant.database.newJob(key, null);
                    return job.runStepsAsync(() -> tenant.worker
                            .delayRandomly(Duration.ofMillis(SLOT_MILLIS))
                            .thenCompose(unused ->
                                    plan.copyTo(job.getDatabase().newCommit()).commitAsync()));
                }),
                () -> tenant.random.nextBoolean()
                        ? tenant.lookUpOutcome(plan.getIdentity(), true)
                        : CompletableFuture.allOf());
    }

    static CompletableFuture<?> sendSavedRequest(Tenant tenant) {
        CommitPlan plan = CommitActions.createPlan(tenant).addRandomBlocks(tenant.random);
        return saveAndSend(tenant, tenant.random.nextBoolean() ? plan : CommitActions.addPrecondition(tenant, plan));
    }

    /** Sends the request of a slot. All databases use the same id, and one request in ten misuses it for other content. */
    static CompletableFuture<?> sendSharedRequest(Tenant tenant) {
        long slot = selectSlot(tenant);
        CommitPlan plan = tenant.random.nextInt(10) == 0
                ? CommitActions.createPlan(tenant).addRandomBlocks(tenant.random)
                : new CommitPlan("shared/" + tenant.index + "/" + slot).addRandomBlocks(deriveRandom(tenant, slot, 2));
        return sendOrLookUp(
                tenant, plan.setRequestId(RequestId.generate(slot * SLOT_MILLIS, new SplittableRandom(slot))));
    }

    static CompletableFuture<?> resendRequest(Tenant tenant) {
        return tenant.worker.resendSavedRequest();
    }

    /** Sends {@code plan} under a new saved id. A third of the first sends race with a re-send or a lookup. */
    private static CompletableFuture<?> saveAndSend(Tenant tenant, CommitPlan plan) {
        Worker worker = tenant.worker;
        plan.setRequestId(worker.generateRequestId());
        worker.saveRequest(() -> sendOrLookUp(tenant, plan));
        if (tenant.random.nextInt(3) > 0) {
            return tenant.sendCommit(plan);
        }
        return worker.runRace(() -> tenant.sendCommit(plan), () -> sendOrLookUp(tenant, plan));
    }

    private static CompletableFuture<?> sendOrLookUp(Tenant tenant, CommitPlan plan) {
        return tenant.random.nextInt(3) == 0
                ? tenant.lookUpOutcome(plan.getIdentity(), tenant.random.nextBoolean())
                : tenant.sendCommit(plan);
    }

    /** Returns the current slot or a recent one, and sometimes any up to the maximum age. */
    static long selectSlot(Tenant tenant) {
        long maxAgeMillis = tenant.random.nextInt(4) == 0
                ? tenant.worker.options.maxResendAge().toMillis()
                : SLOT_MILLIS;
        return (tenant.worker.environment.currentTimeMillis() - tenant.random.nextLong(maxAgeMillis + 1)) / SLOT_MILLIS;
    }

    private static RandomGenerator deriveRandom(Tenant tenant, long slot, int purpose) {
        return new SplittableRandom((slot * tenant.worker.options.databaseCount() + tenant.index) * 4 + purpose);
    }
}
