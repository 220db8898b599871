/** The timers, windows and budgets that decide when a client sends (docs/java-client.md). Not public API. */
package io.varve.client.internal.flow;
