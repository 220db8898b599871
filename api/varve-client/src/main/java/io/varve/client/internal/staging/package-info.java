/** The batches, their memory budget and the lease of a transaction. Not public API. */
package io.varve.client.internal.staging;
