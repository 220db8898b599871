/** The Java client. Start with {@link io.varve.client.VarveClient} (docs/java-client.md). */
package io.varve.client;
