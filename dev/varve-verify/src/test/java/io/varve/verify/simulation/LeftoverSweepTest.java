package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Erasure;
import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.simulator.FaultKind;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** R43: a copy into a used store leaves objects that its state does not know. They hold data of {@code tenant0}. */
class LeftoverSweepTest implements Scenario {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};
    private static final int INLINE_BLOCK_BYTES = 1000;
    private static final int UPLOADED_BLOCK_BYTES = 2 << 20;

    private final MultiStoreFixture fixture = new MultiStoreFixture();

    /** Every block of {@code tenant0} starts with these bytes, and does not compress. */
    private final byte[] secret = generateBytes(1, 64);

    @Test
    void moveInTwoPassesRevivesNoErasedObject() {
        RunningNode node = fixture.startNode("a", "production");
        commitSecrets(fixture.createDatabases("a:7400"), 3);
        fixture.copyStore("production", "moved");
        Erasure erasure = fixture.dropDatabase("a:7400", "tenant0");
        // The repeated sweeps of the erased directories become rare.
        fixture.runSeconds(1100);
        assertThat(isComplete(erasure)).isTrue();
        fixture.stopNode(node);
        fixture.copyStore("production", "moved");
        assertThat(findSecrets("production")).isEmpty();
        assertThat(findSecrets("moved"))
                .anyMatch(key -> key.contains("/pack/"))
                .anyMatch(key -> key.contains("/data/"));

        fixture.adoptStore("moved");
        fixture.startNode("a", "moved");

        awaitCompletion(erasure, "moved");
    }

    @Test
    void erasureCoversPacksAndUploadsOfDiscardedRun() {
        discardRun();
        fixture.copyStore("saved", "production");
        assertThat(findSecrets("production"))
                .anyMatch(key -> key.contains("/pack/"))
                .anyMatch(key -> key.contains("/data/"));
        fixture.changeFingerprint("production");

        fixture.adoptStore("production");
        fixture.startNode("a", "production");

        awaitCompletion(fixture.dropDatabase("a:7400", "tenant0"), "production");
    }

    @Test
    void commitsSurviveSweepOfTheNamesThatTheyReuse() {
        discardRun();
        fixture.copyStore("saved", "production");
        fixture.adoptStore("production");
        RunningNode node = fixture.startNode("a", "production");

        commitSecrets(fixture.newClientBuilder("a:7400").build(), 12);
        fixture.runSeconds(30);

        fixture.stopNode(node);
        assertThat(fixture.environment
                        .await(Fsck.checkStore(fixture.getStore("production").getObjects(), fixture.environment))
                        .isDamaged())
                .isFalse();
        fixture.startNode("a", "production");
        assertThat(fixture.readVersions("a:7400").get(0)).isEqualTo(24);
    }

    @Test
    void nodeWithoutZonesErasesZonalSegmentsOfDiscardedRun() {
        discardRun(ZONES);
        assertThat(findSecrets(ZONES)).isNotEmpty();

        fixture.getStore("production").getFaults().addRule(FaultKind.OUTAGE, request -> 0, request -> true);
        fixture.ignoresUnreachable = true;
        assertThatThrownBy(() -> fixture.adoptStore("saved")).hasMessageContaining("has used the log stores");

        fixture.allowsRollback = true;
        fixture.adoptStore("saved");
        fixture.startNode("b", "saved");

        awaitCompletion(fixture.dropDatabase("b:7400", "tenant0"), "saved", ZONES[0], ZONES[1], ZONES[2]);
    }

    /** Under release 0.4.0, a rollback needed no adoption. Its segments may also be those of a rehearsal that still runs. */
    @Test
    void erasureAfterUpgradeWaitsForSegmentsOfAnotherCopy() {
        discardRun(ZONES);
        fixture.getStore("production")
                .getObjects()
                .delete(fixture.listKeys("production"))
                .join();
        fixture.copyStore("saved", "production");
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        List<String> foreignKeys = findSecrets(ZONES);
        fixture.startNode("a", "production");

        Erasure erasure = fixture.dropDatabase("a:7400", "tenant0");
        // Thousands of passes must not overflow the stack.
        fixture.runSeconds(2500);
        assertThat(isComplete(erasure)).isFalse();
        assertThat(findSecrets(ZONES)).isNotEmpty().isEqualTo(foreignKeys);

        assertThatThrownBy(() -> fixture.adoptStore("production")).hasMessageContaining("--roll-back");
        fixture.allowsRollback = true;
        fixture.adoptStore("production");
        awaitCompletion(erasure, ZONES);
    }

    /** The image has the cluster's id and its adoption id, so it can write to the zones, and needs no adoption. */
    @Test
    void erasureCoversZonalSegmentsOfDiskImageOnAnotherHost() {
        RunningNode first = fixture.startNode("a", "production", ZONES);
        fixture.createDatabases("a:7400");
        fixture.stopNode(first);
        fixture.copyStore("production", "image");
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";
        RunningNode imageNode = fixture.startNode("b", "image", ZONES);
        commitSecret(fixture.newClientBuilder("b:7400").build(), INLINE_BLOCK_BYTES);
        imageNode.process().kill();
        fixture.runSeconds(1);
        assertThat(findSecrets(ZONES)).isNotEmpty();

        fixture.startNode("a", "production", ZONES);
        Erasure erasure = fixture.dropDatabase("a:7400", "tenant0");
        fixture.runSeconds(300);

        assertThat(findSecrets(ZONES)).isNotEmpty();
        assertThat(isComplete(erasure)).isFalse();
        fixture.allowsRollback = true;
        fixture.adoptStore("production");
        awaitCompletion(erasure, ZONES);
    }

    /** Copies the stopped store to {@code saved}, after which a node commits secrets and is killed. */
    private void discardRun(String... logStores) {
        RunningNode first = fixture.startNode("a", "production", logStores);
        VarveClient client = fixture.createDatabases("a:7400");
        fixture.stopNode(first);
        fixture.copyStore("production", "saved");
        RunningNode discarded = fixture.startNode("a", "production", logStores);
        commitSecrets(client, 6);
        for (int count = 0; count < 100; count++) {
            commitSecret(client, INLINE_BLOCK_BYTES);
        }
        fixture.runSeconds(5);
        commitSecret(client, INLINE_BLOCK_BYTES);
        discarded.process().kill();
        fixture.runSeconds(1);
    }

    /** Each round has its own pack and its own upload generation. */
    private void commitSecrets(VarveClient client, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            commitSecret(client, INLINE_BLOCK_BYTES);
            commitSecret(client, UPLOADED_BLOCK_BYTES);
            fixture.runSeconds(4);
        }
    }

    private void commitSecret(VarveClient client, int blockBytes) {
        byte[] block = generateBytes(fixture.environment.nanoTime(), blockBytes);
        System.arraycopy(secret, 0, block, 0, secret.length);
        fixture.environment.await(client.getDatabase("tenant0")
                .newCommit()
                .addBlock("events", block)
                .commitAsync());
    }

    /** Checks the stores at the first moment at which the erasure reads as complete. */
    private void awaitCompletion(Erasure erasure, String... uris) {
        for (int seconds = 0; seconds < 300 && !isComplete(erasure); seconds++) {
            fixture.runSeconds(1);
        }
        assertThat(findSecrets(uris)).isEmpty();
        assertThat(isComplete(erasure)).isTrue();
    }

    private boolean isComplete(Erasure erasure) {
        return fixture.environment.await(erasure.isCompleteAsync());
    }

    private List<String> findSecrets(String... uris) {
        return Arrays.stream(uris)
                .flatMap(uri -> fixture.findKeysContaining(uri, secret).stream())
                .toList();
    }

    private static byte[] generateBytes(long seed, int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
