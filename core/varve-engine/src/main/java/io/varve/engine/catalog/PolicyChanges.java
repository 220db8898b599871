package io.varve.engine.catalog;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.varve.engine.format.SettingChange;
import io.varve.engine.index.Family;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps a delayed policy change from overwriting one that its caller did not see (R33). Each setting has a record with the log
 * position of its last change, which outlives a removal of the policy.
 */
final class PolicyChanges {
    private static final StateFamily<SettingChange> CHANGES =
            new StateFamily<>(Family.POLICIES, SettingChange.parser());
    /** Sorts before the policies, so that no release lists these records. */
    private static final byte[] KEY_PREFIX = {0};

    private PolicyChanges() {}

    /** Records the settings that {@code request} names, or refuses it if one got another value after its log position. */
    static void recordChange(Decision decision, Request request, byte[] policyKey, PolicySettings current) {
        long observedPosition = request.getLogPosition();
        if (observedPosition >= decision.getLogPosition()) {
            throw new FailureException(
                    FailureCode.VERSION_CONFLICT,
                    "log_position is %d, but the log of this shard ends at position %d"
                            .formatted(observedPosition, decision.getLogPosition() - 1));
        }
        SetPolicy change = request.getSetPolicy();
        Map<FieldDescriptor, Object> values =
                change.getRemove() ? Map.of() : change.getSettings().getAllFields();

        for (FieldDescriptor setting : PolicySettings.getDescriptor().getFields()) {
            if (!change.getRemove() && !values.containsKey(setting)) {
                continue;
            }
            byte[] key = encodeKey(policyKey, setting);
            SettingChange last = CHANGES.get(decision.getView(), key);
            if (last != null
                    && last.getLogPosition() > observedPosition
                    && !Objects.equals(
                            values.get(setting), current.getAllFields().get(setting))) {
                throw new FailureException(
                        FailureCode.VERSION_CONFLICT,
                        "Another call changed policy setting %s at log position %d, after position %d, which this call saw"
                                .formatted(setting.getName(), last.getLogPosition(), observedPosition));
            }
            putChange(decision, key);
        }
    }

    /** Records a change of every setting. */
    static void recordReplacement(Decision decision, byte[] policyKey) {
        PolicySettings.getDescriptor()
                .getFields()
                .forEach(setting -> putChange(decision, encodeKey(policyKey, setting)));
    }

    private static void putChange(Decision decision, byte[] key) {
        CHANGES.put(
                decision.getBatch(),
                key,
                SettingChange.newBuilder()
                        .setLogPosition(decision.getLogPosition())
                        .build());
    }

    private static byte[] encodeKey(byte[] policyKey, FieldDescriptor setting) {
        return Keys.append(Bytes.concat(KEY_PREFIX, policyKey), setting.getNumber());
    }
}
