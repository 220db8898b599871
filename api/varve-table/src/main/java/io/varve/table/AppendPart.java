package io.varve.table;

import io.varve.protocol.v1.Batch;
import java.io.Serializable;
import java.util.List;

/**
 * The durable rows of one task of a {@link DistributedAppend}.
 *
 * @param batches describe the blocks, without their data
 * @param rowHash the sum of the rows' hashes, or zero without an idempotency key
 */
public record AppendPart(List<Batch> batches, long rowCount, long rowHash) implements Serializable {}
